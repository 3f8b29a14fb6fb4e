# repeated_put_ignores_every

**Found by** a model, reading the client's code.

**How it showed.** A put with `every` is refused. But one that otherwise repeated the last put's 64 or more pieces was stored as if it had none.

**Cause.** The comparison that spares such a put its checks left that field out.

**Fix.** It compares that too.

**Cost.** None.

**Test.** `PastPut.SparesNoCheckOfAPieceThatSkipsIndices`.
