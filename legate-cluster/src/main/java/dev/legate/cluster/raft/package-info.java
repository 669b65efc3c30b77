/**
 * Raft groups, with their logs, their transport, the recovery guard and the read protocol. {@code
 * RaftMember} makes every decision without I/O, threads or a clock, and {@code RaftGroup} runs it.
 */
package dev.legate.cluster.raft;
