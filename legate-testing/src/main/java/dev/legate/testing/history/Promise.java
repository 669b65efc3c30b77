package dev.legate.testing.history;

/** The promises of docs/guarantees.md. */
enum Promise {
  /** An acknowledged write is durable, and reaches every site exactly once and in order. */
  P1,
  /** Each ref has one owning site at a time, and so one linear history. */
  P2,
  /** Review numbers and other IDs are unique and never reused. */
  P3,
  /** A site reads its own writes on every node, and sees a prefix of each ref's history. */
  P4,
  /** A disconnected site refuses merges and lease changes that would need a guess. */
  P5,
  /** Every request ends in bounded time, and a refused one never takes effect. */
  P6,
  /** Every advertised ref can be fetched completely. */
  P7,
  /** New reviews, comments, statuses and pushes in the site's own scope never need the link. */
  AUTONOMY,
  /** While one node of three is faulty, the other two acknowledge those writes. */
  AVAILABILITY,
  /** Webhook events arrive at least once and in order, and a repeat has the same delivery ID. */
  WEBHOOKS,
  /** No node exits on its own, and the cluster recovers from every fault without an operator. */
  RECOVERY
}
