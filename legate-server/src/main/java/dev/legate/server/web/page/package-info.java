/** What all pages share: rendering, security headers, assets, forms, URLs and formats. */
package dev.legate.server.web.page;
