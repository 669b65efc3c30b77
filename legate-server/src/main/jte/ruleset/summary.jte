@import dev.legate.core.proto.Rule
@import dev.legate.core.proto.RulesetDefinition
@import dev.legate.server.web.ruleset.RuleInputs
@param RulesetDefinition definition
!{var names = definition.getConditions().getRefName();}
<p class="muted">
  @if(definition.getTarget() == RulesetDefinition.Target.PUSH)
    Every push.
  @else
    ${definition.getTarget() == RulesetDefinition.Target.TAG ? "Tags" : "Branches"}: ${String.join(", ", names.getIncludeList())}${names.getExcludeCount() == 0 ? "" : ", except " + String.join(", ", names.getExcludeList())}.
  @endif
</p>
<ul>
  @for(Rule rule : definition.getRulesList())
    <li>${RuleInputs.describeRule(rule)}</li>
  @endfor
</ul>
