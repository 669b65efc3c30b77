<svg hidden>
  <symbol id="icon-branch" viewBox="0 0 16 16"><circle cx="4.5" cy="3.2" r="1.7"/><circle cx="4.5" cy="12.8" r="1.7"/><circle cx="11.5" cy="4.5" r="1.7"/><path d="M4.5 5v6m7-4.7c0 3.2-7 1.7-7 4.7"/></symbol>
  <symbol id="icon-check" viewBox="0 0 16 16"><path d="m3 8.5 3.5 3.5 6.5-8"/></symbol>
  <symbol id="icon-chevron" viewBox="0 0 16 16"><path d="m4 6 4 4 4-4"/></symbol>
  <symbol id="icon-clock" viewBox="0 0 16 16"><circle cx="8" cy="8" r="6.2"/><path d="M8 4.5V8l2.5 1.5"/></symbol>
  <symbol id="icon-code" viewBox="0 0 16 16"><path d="m5.5 4-4 4 4 4m5-8 4 4-4 4"/></symbol>
  <symbol id="icon-comment" viewBox="0 0 16 16"><path d="M2 3h12v8H7.5l-3 3v-3H2z"/></symbol>
  <symbol id="icon-commit" viewBox="0 0 16 16"><circle cx="8" cy="8" r="2.8"/><path d="M1 8h4m6 0h4"/></symbol>
  <symbol id="icon-copy" viewBox="0 0 16 16"><path d="M6 6h8v8H6zm4-2.5V2H2v8h1.5"/></symbol>
  <symbol id="icon-cross" viewBox="0 0 16 16"><path d="m4 4 8 8m0-8-8 8"/></symbol>
  <symbol id="icon-directory" viewBox="0 0 16 16"><path d="M1.5 3H6l1.5 2h7v8h-13z"/></symbol>
  <symbol id="icon-edit" viewBox="0 0 16 16"><path d="m2.5 13.5.7-3.3L11 2.5 13.5 5l-7.7 7.8z"/></symbol>
  <symbol id="icon-file" viewBox="0 0 16 16"><path d="M9 1.5H3.5v13h9V5L9 1.5V5h3.5"/></symbol>
  <symbol id="icon-lock" viewBox="0 0 16 16"><path d="M3 7h10v7H3zm2 0V5a3 3 0 0 1 6 0v2"/></symbol>
  <symbol id="icon-merge" viewBox="0 0 16 16"><circle cx="4" cy="3.2" r="1.7"/><circle cx="4" cy="12.8" r="1.7"/><circle cx="12.3" cy="9" r="1.7"/><path d="M4 11V5c1 3 3 4 6.5 4"/></symbol>
  <symbol id="icon-review" viewBox="0 0 16 16"><circle cx="3.5" cy="3.2" r="1.7"/><circle cx="3.5" cy="12.8" r="1.7"/><circle cx="12.5" cy="12.8" r="1.7"/><path d="M3.5 5v6m9 0V5.5a2 2 0 0 0-2-2H8m1.7-2-2 2 2 2"/></symbol>
  <symbol id="icon-settings" viewBox="0 0 16 16"><circle cx="10.5" cy="4.5" r="1.8"/><circle cx="5.5" cy="11.5" r="1.8"/><path d="M1.5 4.5h7m4 0h2m-13 7h2m4 0h7"/></symbol>
  <symbol id="icon-tag" viewBox="0 0 16 16"><path d="M2 2h6l6.5 6.5-6 6L2 8zm3.2 3.2h.1"/></symbol>
  <symbol id="icon-user" viewBox="0 0 16 16"><circle cx="8" cy="5" r="2.8"/><path d="M2.5 14a5.6 5.6 0 0 1 11 0"/></symbol>
  <symbol id="icon-warning" viewBox="0 0 16 16"><path d="m8 2 6.5 11.5h-13zm0 4.5V9m0 2.3v.1"/></symbol>
</svg>
