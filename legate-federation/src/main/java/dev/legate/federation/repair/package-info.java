/** Gets from other sites the content that a project's rows name and this site lacks. */
package dev.legate.federation.repair;
