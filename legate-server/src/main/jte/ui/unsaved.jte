<%-- Makes its form keep edits through page loads, and says so while it has any. --%>
<span class="badge warning" data-keep-text data-unsaved hidden>Not saved <button type="button" class="link-button">Discard</button></span>
