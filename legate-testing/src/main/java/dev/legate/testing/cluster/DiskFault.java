package dev.legate.testing.cluster;

/** A fault of the files in a node's data directory. {@code disk_faults.c} matches these names. */
public enum DiskFault {
  /** No space is free: growing a file or creating a directory fails with ENOSPC. */
  FULL,
  /** Every write fails with EIO. */
  FAILED_WRITE,
  /** {@code fsync} and {@code fdatasync} fail with EIO. The written data stays readable. */
  FAILED_SYNC,
  /** {@code fsync} and {@code fdatasync} take 50 ms longer. */
  SLOW_SYNC,
  /** {@code fsync} and {@code fdatasync} block until the fault is cleared. */
  HUNG_SYNC
}
