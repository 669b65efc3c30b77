@param String text
<div class="copy-field">
  <code class="grow">${text}</code>
  <button type="button" class="link-button" data-copy aria-label="Copy">@template.ui.icon("copy")</button>
</div>
