// Runs highlight.js, which the server serves from its WebJar.

const scope =
  /** @type {{importScripts(url: string): void, hljs: import("highlight.js").HLJSApi}} */ (
    /** @type {unknown} */ (self)
  );

/** Grammars by file extension, where the main bundle lacks the grammar or the alias. */
const GRAMMARS = new Map(
  Object.entries({
    bat: "dos",
    bazel: "python",
    bzl: "python",
    clj: "clojure",
    cmake: "cmake",
    dart: "dart",
    dockerfile: "dockerfile",
    erl: "erlang",
    ex: "elixir",
    exs: "elixir",
    gradle: "groovy",
    groovy: "groovy",
    hs: "haskell",
    jl: "julia",
    ml: "ocaml",
    nix: "nix",
    properties: "properties",
    proto: "protobuf",
    ps1: "powershell",
    scala: "scala",
    sv: "verilog",
    tex: "latex",
    vhd: "vhdl",
    vue: "xml",
  }),
);

scope.importScripts("../highlightjs/highlight.min.js");

addEventListener(
  "message",
  (/** @type {MessageEvent<{text: string, language: string}>} */ event) => {
    const name = event.data.language.toLowerCase();
    const language = GRAMMARS.get(name) ?? name;
    if (GRAMMARS.has(name) && !scope.hljs.getLanguage(language)) {
      scope.importScripts(`../highlightjs/languages/${language}.min.js`);
    }
    const known = scope.hljs.getLanguage(language) !== undefined;
    event.ports[0].postMessage(
      known ? scope.hljs.highlight(event.data.text, { language }).value : null,
    );
  },
);
