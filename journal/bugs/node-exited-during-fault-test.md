# Open: a node exited once during the fault test

**Found by** `PromisesUnderFaultsTest`, in one full run on an idle machine. An equal build had passed before.

**Symptom.** "A node exited on its own", two seconds after that node's freeze ended. No crash file or error was found, and the logs
of the run were lost afterwards.

**Ruled out.** The server has no call that exits. `ManagedProcess.isRunning` gave no false answer in 1.9 million calls while a JVM
was stopped and continued. An `OutOfMemoryError` or a failed restart prints a line.

**Not ruled out.** A signal from outside, to a reused process ID: the machine had 32,768 IDs, which threads share.

The log now gets each node's exit status, and the violation quotes the end of the log.

**Seen again** in a long run on `f4312fca`, on a machine that other clusters shared: a node got SIGTERM two seconds after it began to listen,
and stopped in order. The checker had scheduled no stop of it, and compares a process's arguments before it sends a signal. The sender is unknown.
