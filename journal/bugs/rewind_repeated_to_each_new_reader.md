# rewind_repeated_to_each_new_reader

**Open.** Release 0.3.0 has it too. No step is lost, and no bytes are wrong.

**Found by** a random test of index lists, which answered each `rewound` by opening a new reader, and kept the old ones.

**How it shows.** The manual says that a consumer counts as told of a rewind when it calls again through the same client, on any reader. But while the reader that was told stays open and makes
no call, each new reader gets `rewound` again. To call again on the old reader, or to drop it first, works.

**Cause.** What a caller has taken is kept in its `ReaderState`. It reaches `Session::unconfirmed_`, where a new reader's `Resume` looks, only in `Session::Abandon`.

**A likely fix, not tried.** Enter it there in `NoteTaken`, and remove it when that reader confirms or postpones.

**Test.** `test_news_of_rewinds.py`.
