# K2715: a circle was said to be made under a message's id

**Fixed.** A tester, which was a model, found it in this round. `create_circle` returned the stream of whatever item had the id, so what a bot then wrote in private was public.

**Cause.** The item's kind was not looked at.

**Fix.** Such an id is refused.

**Test.** `no_circle_is_said_to_be_made_under_the_id_of_a_message`, in both libraries.
