@import dev.legate.server.web.ruleset.RuleInputs
@import dev.legate.server.web.ruleset.RuleInputs.Control
@import java.util.List
@import java.util.Locale
@param String title
@param String note
@param List<RuleInputs.RuleInput> rules
<section class="card card-body stack tight">
  <h2>${title}</h2>
  <p class="muted">${note}</p>
  @for(RuleInputs.RuleInput rule : rules)
    <div class="rule-option stack tight" role="group" aria-label="${rule.label()}">
      <label class="choice"><input type="checkbox" name="${rule.type()}" checked="${rule.enabled()}">${rule.label()}</label>
      @if(!rule.parameters().isEmpty())
        <div class="rule-parameters stack tight">
          @for(RuleInputs.ParameterInput input : rule.parameters())
            @if(input.control() == Control.CHECKBOX)
              <label class="choice"><input type="checkbox" name="${input.name()}" checked="${Boolean.parseBoolean(input.value())}">${input.label()}</label>
            @elseif(input.control() == Control.LINES)
              <label class="field">${input.label()} <textarea name="${input.name()}">${input.value()}</textarea></label>
            @elseif(input.control() == Control.OPERATOR)
              <label class="field">${input.label()}
                <select name="${input.name()}">
                  @for(var operator : RuleInputs.OPERATORS)
                    !{String value = operator.name().toLowerCase(Locale.ROOT);}
                    <option value="${value}" selected="${value.equals(input.value())}">${value.replace('_', ' ')}</option>
                  @endfor
                </select>
              </label>
            @else
              <label class="field">${input.label()} <input type="${input.control() == Control.NUMBER ? "number" : "text"}" name="${input.name()}" value="${input.value()}"></label>
            @endif
          @endfor
        </div>
      @endif
    </div>
  @endfor
</section>
