# K1562: a proxy's notice is called a lie

**Fixed.** Found by a tester, a model. An HTML notice with the status 200 was read as a frame, and the page stopped its join.

**Fix.** `WebTransport` takes an answer of another content type for an outage. One that names no type is still read, since a proxy may strip that.

**Test.** `a join outlasts a proxy's notice that has the status 200`, in `web/test/storage.test.ts`.
