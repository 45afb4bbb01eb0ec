# K2507: before Linux 5.4 every peer's window seems shut

**Fixed.** Found by a model, by reading. It was not run on such a kernel.

**Cause.** `TCP_INFO` fills only the fields that the kernel has, and the length was ignored. So the peer's window read as 0, and every reply between servers went in pieces and claimed a backlog.

**Fix.** An answer that ends before that field says nothing of the room, as on other systems.

**Test.** `a_kernel_that_does_not_know_the_peers_window_says_nothing_of_the_room`.
