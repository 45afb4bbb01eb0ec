# K153: a home address that works is replaced by ones that do not

**Fixed.** Found by the tester of the clients, a model, on real processes, with a control that passed. Release 0.3.0 has it too.

**How it showed.** A user registered at a forwarded port. After one `send`, the profile had the config's addresses, and `group create` exited 3.

**Cause.** The saved addresses were overwritten whenever they differed from the server's card.

**Fix.** A card replaces only addresses that a card has had. Beside any other, its own are added only when they have changed, or when the home fails as a group's first card is seen.
Replacing all when the card changes would only put the loss off. Adding them always would have such a user wait for dead addresses from the start.

**Test.** `a_home_keeps_an_address_that_its_config_does_not_have` in the command line's `homes.rs`.

**Cost.** An address of the user's own that dies stays in the list until they `register` again.
