# K153: a home address that works is replaced by ones that do not

**Fixed.** Found by the tester of the clients, a model, on real processes, with a control that passed. Release 0.3.0 has it too.

**How it showed.** A user registered at a forwarded port. After one `send`, the profile had the config's addresses, and `group create` exited 3.

**Cause.** The saved addresses were overwritten whenever they differed from the server's card.

**First fix.** A card replaces only addresses that a card has had. Beside any other, its own are added only when they have changed, or when the home fails as a group's first card is seen.
Replacing all when the card changes would only put the loss off. Adding them always would have such a user wait for dead addresses from the start.

**Test.** `a_home_keeps_an_address_that_its_config_does_not_have` in the command line's `homes.rs`.

**Cost.** An address of the user's own that dies stays in the list until they `register` again.

## What the first fix broke

Found by the tester of the tools' fixes, a model, on real processes. A user gave one replica's DNS name. When that replica died, `group create` exited 3, although two others served.

**Cause.** The card's addresses were held back until the card changed.

**Fix.** That part is taken back. Each card that a command asks for adds its addresses after the user's own.
Adding them only once the home has failed was not built: `group create` has no card, so it would fail until some other command had run.

**Test.** `a_home_that_was_given_by_one_name_outlives_that_replica`, which failed before. The first test now expects the card's addresses too.

**Cost.** Where packets to the card's addresses are dropped, `group create` took 1.2 s in place of 0.1 s, and `send` 1.9 s as before (one run each, on a busy machine).
