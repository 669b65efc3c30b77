@import dev.legate.core.proto.Account
@import java.util.List
@param List<Account> users
@for(Account user : users)
  <option value="${user.getLogin()}">${user.getDisplayName()}</option>
@endfor
