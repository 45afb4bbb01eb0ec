# K753: a certificate chain with a byte-order mark was called a mismatch of keys

**Found by** the tester of other projects' mishaps, a model: the case `field5/07`.

**Cause.** The PEM reader passes over a section in silence unless its line begins with the dashes. It so took the issuer's certificate for the server's.

**Fix.** Both files are read as the config and the server's key are, which covers UTF-16 too. Blanks and marks around each line are dropped, for text that was indented or joined by `cat`.

**Test.** `certificates::a_chain_and_its_key_are_read_however_they_were_saved`.

**Also tried.** A replica was started on 59 other ways of saving the chain, its key, the server's key and the config. It read 52 rightly and misread none. It refused four empty files, and three configs that are not TOML.
