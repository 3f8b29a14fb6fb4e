# fortran_list_attribute_misread

**Found by** a model, testing the clients.

**How it showed.** Under gfortran 12, `list%create(ids)` with `ids => cells%id` took the neighbouring component too, so values went to the
wrong cells. An attribute set from an associate name of a strided section came back as `1 2 3 4` for `1 4 7 10`.

**Cause.** Two faults of the compiler, against which only a put's values were guarded. I tried each way of declaring the dummy:

| Dummy | Pointer to components, set in another scope | Associate name of a strided section |
|---|---|---|
| Assumed shape, with or without `target` | Misread, and the callee cannot tell | Right |
| Assumed shape, `contiguous` | Right | Misread, and the callee cannot tell |
| `class(*)` | Misread | Right |
| In a `bind(c)` procedure | Right | Right, but a type-bound procedure cannot be one |
| Assumed rank, `target` | Misread, and `is_sound` can tell | Right |

Two of my first experiments showed no fault at all, because the pointer was also assigned in the calling scope, which makes gfortran copy
it. I then chose `contiguous`, until a test of the second column failed.

**Fix.** Lists, `start`, `shape` and numeric attributes are all assumed-rank targets, read in one place (`arguments.f90.in`), and refused if
`is_sound` says so. Lists of texts [followed later](fortran_texts_misread.md).

**Test.** `handed_over.f90`, under gfortran and flang with six sets of flags.

**Cost.** A `start` or `shape` of the wrong rank is refused at run time, and no longer by the compiler.
