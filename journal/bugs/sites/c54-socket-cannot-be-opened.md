# C54: a site process halted when it could not open a socket

**Found by** the independent test of request histories. 0.3.0 has it too.

**How it showed.** A primary whose replica was down had no free file descriptor for 2 s. It exited with `ChannelException: Failed to open a socket`, and queries got `SITE_UNREACHABLE`.

**Cause.** `TcpNetwork` opened the socket on the caller's event loop, where an uncaught exception halts the process. Only the later failures of a connection reached its handler.

**Fix.** The handler gets `onClose` with the reason, and the caller a closed connection. It retries as after a refused connection. Sites, aggregators and coordinators share that code.

**Cost.** None.

**Test.** `TcpNetworkTest.closesAConnectionWhoseSocketCannotBeOpened` injects the exception. The finder's script lowers the limit of a real process.
