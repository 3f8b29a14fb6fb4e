# fortran_vector_piece_wrong_bytes

**Found by** a model, testing the clients.

**How it showed.** Under gfortran 12, `sluice_piece("temp", temp(:, owned))` compiled, and the put stored freed heap. A get through such a
piece wrote into freed heap.

**Cause.** The module relied on a `pointer, intent(in)` dummy to refuse temporaries. gfortran passes it a gathered copy, and frees that
after the call.

**Fix.** The dummy is also `asynchronous`, for which gfortran does refuse a vector subscript. `intent(inout)` would too, but would refuse a
model's own `intent(in)` arrays, and admit variables without `target`.

**Test.** `test_a_piece_whose_memory_could_vanish_does_not_compile`.

**Cost.** Such a program no longer compiles.
