# Sample data for `legate local up --demo`. DemoData describes the format.
organization: cindral
users:
  - {login: lena, name: Lena Hoffmann}
  - {login: jonas, name: Jonas Weber}
  - {login: asha, name: Asha Raman, atReplica: true}
  - {login: vikram, name: Vikram Shetty, atReplica: true}
  - {login: ci, name: Build Service}
projects:
  - name: payments
    description: Payment capture, refunds and the ledger
    history:
      - author: lena
        message: Add the money type and the ledger schema
        files:
          README.md: |
            # Payments

            Captures card payments, issues refunds and records both in a double-entry ledger.

            ```sh
            mvn verify
            ```

            | Path | Content |
            |---|---|
            | `src/` | The service |
            | `db/` | Schema migrations |
          db/001_ledger.sql: |
            CREATE TABLE ledger_entry (
              id           BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
              payment_id   UUID        NOT NULL,
              minor_units  BIGINT      NOT NULL,
              currency     CHAR(3)     NOT NULL,
              created_at   TIMESTAMPTZ NOT NULL DEFAULT now()
            );
          src/Money.java: |
            package com.cindral.payments;

            import java.util.Currency;

            /** An amount in the minor unit of its currency. */
            public record Money(long minorUnits, Currency currency) {
              public Money plus(Money other) {
                if (!currency.equals(other.currency)) {
                  throw new IllegalArgumentException(currency + " differs from " + other.currency);
                }
                return new Money(minorUnits + other.minorUnits, currency);
              }

              public Money negate() {
                return new Money(-minorUnits, currency);
              }
            }
      - author: asha
        message: Capture payments through the card gateway
        files:
          src/CaptureService.java: |
            package com.cindral.payments;

            /** Collects the funds of authorized payments. */
            public final class CaptureService {
              private final Gateway gateway;
              private final Ledger ledger;

              public CaptureService(Gateway gateway, Ledger ledger) {
                this.gateway = gateway;
                this.ledger = ledger;
              }

              public Receipt capture(Payment payment) {
                Receipt receipt = gateway.capture(payment.authorization(), payment.amount());
                ledger.append(payment.id(), payment.amount());
                return receipt;
              }
            }
      - author: jonas
        message: Add full refunds
        files:
          src/RefundService.java: |
            package com.cindral.payments;

            /** Returns captured funds to the card holder. */
            public record RefundService(Gateway gateway, Ledger ledger) {
              public Receipt refund(Payment payment) {
                Receipt receipt = gateway.refund(payment.authorization(), payment.amount());
                ledger.append(payment.id(), payment.amount().negate());
                return receipt;
              }
            }
    reviews:
      - branch: asha/retry-captures
        reviewers: [lena, vikram]
        commits:
          - author: asha
            message: |
              Retry captures that time out

              About 0.3% of captures fail on a gateway timeout, and support repeats them by hand.
              Try up to three times before giving up.
            edits:
              - path: src/CaptureService.java
                replace: "  private final Gateway gateway;"
                with: "  private static final int MAX_ATTEMPTS = 3;\n\n  private final Gateway gateway;"
              - path: src/CaptureService.java
                replace: gateway.capture(payment.authorization(), payment.amount())
                with: captureWithRetry(payment)
              - path: src/CaptureService.java
                replace: "    return receipt;\n  }\n"
                with: |2
                      return receipt;
                    }

                    private Receipt captureWithRetry(Payment payment) {
                      for (int attempt = 1; ; attempt++) {
                        try {
                          return gateway.capture(payment.authorization(), payment.amount());
                        } catch (GatewayTimeoutException e) {
                          if (attempt == MAX_ATTEMPTS) {
                            throw e;
                          }
                        }
                      }
                    }
        events:
          - action: COMMENT_ON_LINE
            user: lena
            parameters:
              path: src/CaptureService.java
              line: 24
              body: A capture that timed out may still have succeeded, so this can charge the card **twice**. Does the gateway take an idempotency key?
          - action: REPLY
            user: asha
            parameters: {body: "It does. I will pass `payment.id()`, which is stable across attempts."}
          - action: PUSH
            user: asha
            commits:
              - author: asha
                message: Send an idempotency key with each capture
                edits:
                  - path: src/CaptureService.java
                    replace: gateway.capture(payment.authorization(),
                    with: gateway.capture(payment.id(), payment.authorization(),
          - action: COMMENT_ON_LINE
            user: vikram
            parameters:
              path: src/CaptureService.java
              line: 5
              body: |
                The gateway's failover takes longer than three timeouts.

                ```suggestion
                  private static final int MAX_ATTEMPTS = 5;
                ```
          - action: REPORT_STATUS
            user: ci
            parameters: {state: success, context: ci/build, description: 214 tests passed}
          - action: VOTE
            user: lena
            parameters: {event: APPROVE, body: "Thanks, this is safe to retry now."}
      - reviewers: [jonas, asha]
        commits:
          - author: vikram
            message: |
              Add Money.isGreaterThan

              Partial refunds must be compared with the remaining balance.

              Change-Id: I3f1c9a7be0d24c5f8a6b1e97d40c2f5a8b7e6d13
            edits:
              - path: src/Money.java
                replace: "  public Money negate() {\n"
                with: |2
                    public boolean isGreaterThan(Money other) {
                      return plus(other.negate()).minorUnits > 0;
                    }

                    public Money negate() {
          - author: vikram
            message: |
              Allow partial refunds

              Change-Id: I8d52e6c41a7f4b09b3c5d2e8f60a9174c3b2e5f7
            files:
              src/RefundService.java: |
                package com.cindral.payments;

                /** Returns captured funds to the card holder. */
                public record RefundService(Gateway gateway, Ledger ledger) {
                  public Receipt refund(Payment payment, Money amount) {
                    if (amount.isGreaterThan(ledger.getBalance(payment.id()))) {
                      throw new IllegalArgumentException(amount + " exceeds the balance");
                    }
                    Receipt receipt = gateway.refund(payment.authorization(), amount);
                    ledger.append(payment.id(), amount.negate());
                    return receipt;
                  }
                }
        events:
          - action: COMMENT
            user: jonas
            parameters: {body: "Would `Comparable<Money>` be simpler? Sorting statements needs it too."}
      - branch: jonas/ledger-index
        reviewers: [lena]
        commits:
          - author: jonas
            message: |
              Index ledger entries by payment

              Balance queries scan the whole table.
            files:
              db/002_payment_index.sql: |
                CREATE INDEX CONCURRENTLY ledger_entry_payment ON ledger_entry (payment_id);
        events:
          - action: VOTE
            user: lena
            parameters: {event: APPROVE}
          - action: MERGE
            user: jonas
  - name: deploy-tools
    description: Rollout and health-check scripts
    history:
      - author: jonas
        message: Add the rolling deployment script
        files:
          README.md: |
            # Deployment tools

            `rollout.py` upgrades a service one batch of hosts at a time.
          rollout.py: |
            """Upgrades a service one batch of hosts at a time."""

            import itertools


            def roll_out(hosts, version, batch_size=5):
                for batch in itertools.batched(hosts, batch_size):
                    for host in batch:
                        host.install(version)
    reviews:
      - branch: vikram/health-gate
        reviewers: [jonas, lena, asha]
        commits:
          - author: vikram
            message: Stop a rollout when a batch is unhealthy
            edits:
              - path: rollout.py
                replace: "            host.install(version)\n"
                with: |2
                              host.install(version)
                          if not all(host.is_healthy() for host in batch):
                              raise RuntimeError(f"version {version} is unhealthy")
        events:
          - action: REPORT_STATUS
            user: ci
            parameters: {state: failure, context: ci/build, description: 1 of 38 tests failed}
          - action: COMMENT_ON_LINE
            user: jonas
            parameters:
              path: rollout.py
              line: 10
              body: Hosts need about 20 s to start, so this check always fails. Poll with a timeout.
          - action: VOTE
            user: jonas
            parameters: {event: REQUEST_CHANGES, body: The health check runs too early.}
