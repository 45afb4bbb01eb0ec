# K718: a rescue that failed is carried out later, against a working server

**Fixed.** Found by the tester who followed up leads, a model, in the case `leads/10`. A rescue found no witness, and the outage ended. A plain `server reopen` for another group then used the kept order, and confirmed messages were lost.

| Option | Result |
|---|---|
| Use the order only for a named group | The documented `server reopen --anyway` after exit 8 would stop working |
| Drop it when the source feeds the standby again | A source that will not let go could then cancel each rescue |
| Use it only with `--anyway`, and only while no other server answers | **Chosen.** The operator stands in for the witnesses. If one answers, the owner can repeat the rescue. |

`status` lists each kept order. `--anyway` for one group once used an old order of another, if all that group's servers were silent too. It now passes over an order whose standby has been fed since, and
`server reopen GROUP --anyway` uses any. So a source cannot cancel a rescue by feeding. **What stays:** an order is used if every server has been silent ever since. Dead and cut-off servers look alike.

**Test.** `the_operator_takes_no_working_group_by_the_order_of_a_rescue_that_failed`.
Also `the_operator_uses_the_order_of_an_earlier_outage_only_by_naming_its_group`, which failed first.
