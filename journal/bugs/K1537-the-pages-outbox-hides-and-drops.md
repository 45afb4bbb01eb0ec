# K1537: the page's outbox hides a refusal, drops last words, and asks 300 times

**Fixed.** Found by a tester, a model. 

| Symptom | Fix |
|---|---|
| The refusal of a long message lay below the outbox's edge. | It is scrolled into view. |
| A tab that was closed at Enter ended the transaction that was to store the message. | The message is in `localStorage` until it is stored, and the next visit adds it under the same id. |
| Each lost message needed its own click. | One action sends or discards all. |
| A newcomer was told of a loss from before they joined. | The page keeps the number of the last loss that it told, which begins at the join. |

The tests are in the page's `erasures.test.ts` and `losses.test.ts`.
