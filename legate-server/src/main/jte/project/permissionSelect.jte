@import dev.legate.server.auth.Permission
@import java.util.List
@param String label
@param Permission current
<select name="permission" aria-label="${label}">
  @for(Permission permission : List.of(Permission.READ, Permission.WRITE, Permission.ADMIN))
    <option selected="${permission == current}">${permission.toString()}</option>
  @endfor
</select>
