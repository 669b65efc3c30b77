/** JUnit extensions for the tests of every module. */
package dev.legate.testsupport;
