/** The syntax of CODEOWNERS files. */
package dev.legate.core.codeowners;
