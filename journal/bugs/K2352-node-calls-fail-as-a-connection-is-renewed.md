# K2352: Node's calls failed as a connection was renewed

**Fixed.** Found by the case `league/8`, which registers accounts 32 at a time over one `PinnedTransport`. Nothing was lost.

A server ends a user's connection after a burst of calls, to free its tables. Calls met that in three ways, which printing each failed stream's state showed.

| Symptom | Cause | Fix |
|---|---|---|
| `REFUSED_STREAM` | The call came after the server's last stream. | It is made again. |
| "Premature close" | The answer had come whole. Node destroys a closed connection's streams, and its iterator then drops what they hold. | The rest is read from the stream's buffer. |
| No answer in 20 s | After the server's `GOAWAY`, Node 20 sometimes writes no more, with frames in its queue. The server waited for those bodies. Why Node stops was not traced. | A call that has heard nothing 3 s after a `GOAWAY` is made again. |

Four of six runs with only some of these fixes failed, after 4,500 to 38,000 accounts. Afterwards one run made 70,000 with no error.

**Tests.** `an answer is read whole although its connection has closed first` and `a call that hears nothing on an ending connection is made again`.
