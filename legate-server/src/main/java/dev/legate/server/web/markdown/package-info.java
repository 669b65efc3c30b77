/** Renders users' Markdown to HTML that is safe to embed in a page. */
package dev.legate.server.web.markdown;
