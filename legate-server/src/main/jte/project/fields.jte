@import dev.legate.core.proto.Project
@param Project project
<label class="field">Name <input name="name" value="${project.getName()}" required></label>
<label class="field">Description <input name="description" value="${project.getDescription()}"></label>
<label class="field">Default branch <input name="default_branch" value="${project.getDefaultBranch()}" required></label>
@if(project.getId() != 0)
  <p class="muted small">A new default branch is protected if it has no rule yet, and then belongs to the primary, so its merges need the link. The former one keeps its rule, and open reviews keep their targets.</p>
@endif
<div role="radiogroup" aria-label="Visibility">
  <label class="choice"><input type="radio" name="visibility" value="private" checked="${project.getVisibility() == Project.Visibility.PRIVATE}"><strong>Private</strong> <span class="muted">Only members can see it.</span></label>
  <label class="choice"><input type="radio" name="visibility" value="internal" checked="${project.getVisibility() == Project.Visibility.INTERNAL}"><strong>Internal</strong> <span class="muted">Every signed-in user can read it.</span></label>
</div>
