<dialog id="shortcuts" aria-labelledby="shortcuts-title">
  <form method="dialog" class="stack">
    <div class="row">
      <h2 id="shortcuts-title" class="grow">Keyboard shortcuts</h2>
      <button class="button small">Close</button>
    </div>
    <div class="tiles">
      <dl class="definitions">
        <dt><kbd>g</kbd> <kbd>d</kbd></dt><dd>Dashboard</dd>
        <dt><kbd>g</kbd> <kbd>r</kbd></dt><dd>Reviews</dd>
        <dt><kbd>g</kbd> <kbd>p</kbd></dt><dd>Projects</dd>
        <dt><kbd>g</kbd> <kbd>c</kbd></dt><dd>Conversation of the review</dd>
        <dt><kbd>g</kbd> <kbd>f</kbd></dt><dd>Files of the review</dd>
        <dt><kbd>a</kbd></dt><dd>Vote and publish drafts</dd>
        <dt><kbd>m</kbd></dt><dd>Split or unified diff</dd>
        <dt><kbd>/</kbd></dt><dd>Search</dd>
        <dt><kbd>?</kbd></dt><dd>This list</dd>
      </dl>
      <dl class="definitions">
        <dt><kbd>j</kbd> / <kbd>k</kbd></dt><dd>Next or previous line or item</dd>
        <dt><kbd>J</kbd> / <kbd>K</kbd></dt><dd>Extend the selection</dd>
        <dt><kbd>n</kbd> / <kbd>p</kbd></dt><dd>Next or previous change</dd>
        <dt><kbd>N</kbd> / <kbd>P</kbd></dt><dd>Next or previous thread</dd>
        <dt><kbd>]</kbd> / <kbd>[</kbd></dt><dd>Next or previous file</dd>
        <dt><kbd>c</kbd></dt><dd>Comment on the selection</dd>
        <dt><kbd>v</kbd></dt><dd>Mark the file as viewed</dd>
        <dt><kbd>x</kbd></dt><dd>Collapse or expand the file</dd>
        <dt><kbd>f</kbd></dt><dd>Filter the files</dd>
      </dl>
    </div>
  </form>
</dialog>
