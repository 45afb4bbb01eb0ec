# K2722: the judge took an offer for a leak

**Fixed.** A tester, which was a model, traced 33 violations of the lab's `hidden` to it (`gates7`).

**Cause.** A member who is offered a place reads the circle's id and name by `Offers`, and the rule knew only stays.

**Fix.** The lab keeps what answers to `Offers` name apart. Those alone may name a circle to someone who has had an offer there. The rule does not check that the offer was still open.

**Test.** `only_an_answer_to_offers_may_name_a_circle_and_only_to_whoever_has_had_one`.
