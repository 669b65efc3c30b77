/** The web pages: thin adapters that render the services' results with jte templates. */
package dev.legate.server.web;
