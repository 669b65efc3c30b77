import "./comments.js";
import "./controls.js";
import "./diff.js";
import "./editor.js";
import "./forms.js";
import "./highlight.js";
import "./live.js";
import "./shortcuts.js";
