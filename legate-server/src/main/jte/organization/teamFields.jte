@import dev.legate.core.proto.Team
@param Team team
<label class="field">Name <input name="name" value="${team.getName()}" required></label>
<label class="field">Description <input name="description" value="${team.getDescription()}"></label>
<label class="field">Group of the identity provider <input name="external_group" value="${team.getExternalGroup()}"></label>
<p class="muted small">With a group, each sign-in adds the user to this team or removes them.</p>
