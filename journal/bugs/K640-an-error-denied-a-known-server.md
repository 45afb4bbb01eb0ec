# K640: an error denied that any server was known

**Fixed**, in both clients. Found by a model, in an overload of direct joins, where many that failed said "no server is known that could be asked".

The link named one, and the search for the chain was still waiting for it. An error listed only the sources that had already failed. In Rust that was none during the first call of each round.
In TypeScript, which said "no address to call", it was none in the first round alone. Both now name the source that is being asked as silent.
