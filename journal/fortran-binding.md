# Passing Fortran arrays without a copy, under any compiler

**Choice.** Typed dummy arguments, generated for each element type, with strides measured in standard Fortran. One `class(*)`
procedure gave wrong values under gfortran 12.

## The problem

A model puts `t(1:ni, 1:nj, :)`, the inside of an array with halos. The client needs its address,
type and byte strides. The library is built once, and the model may use any Fortran compiler, so the
C side cannot read a C descriptor (`CFI_cdesc_t`): each compiler has its own layout and type codes.
The module therefore measures strides itself, as the distances between the addresses of neighbouring
elements, which `select rank` and `c_loc` give in standard Fortran.

The open question was the dummy argument's declaration.

## First version: one `class(*)` procedure

`class(*), target :: values(..)` gives one `put` for every type and rank, with `select type` on the
first element. `start` and `shape` were `class(*)` too, to take both kinds of integer. A trial program
printed the addresses that gfortran 12 and flang 22 gave for sections, reversed sections, whole
allocatable arrays and `cells%x`. I saw one fault in it, that gfortran kept an allocatable's lower
bounds, and added `lbound` to the indices.

It passed the hand-offs and Tidewater. Then the tests with awkward arguments gave silently wrong values
under gfortran 12, three times. flang 22 passed that file of tests.

| Argument | What gfortran 12 did |
|---|---|
| An array or pointer with lower bounds other than 1 | `lbound` said 1 outside `select rank`, while indexing inside it used the caller's bounds |
| `cells%depth` or `z%im` as values | Passed the address of `cells(1)`, not of the component, and a packed stride |
| `axes%length` as a shape | Gave a wrong shape |

The second was already in the trial's output, and I misread it. The stride was 8 where 24 was right, and
I took that for a harmless temporary. The component was first in its type, which hid the wrong
address. The test now puts it last.

## What each declaration does with `cells%depth` in gfortran 12

| Dummy | Result |
|---|---|
| `class(*), target :: a(..)` | Wrong address and stride |
| `real, target :: a(..)` | A temporary, copied in and out: right. `z%im` crashes the compiler, which is at least loud |
| `real, pointer, intent(in) :: a(..)` | Wrong address and stride |
| `real, pointer, intent(in) :: a(:)` | Right stride, wrong address |
| The assumed-rank pointer, passed on to a `bind(c)` procedure | Right stride, wrong address |

## The choice

- `put`, `get`, `start` and `shape` have typed dummies. That is 8 element types times 2 kinds of index,
  so CMake repeats marked blocks of the source, and users get one generated file. A `logical` array is
  now a compile error, where it was a run-time one. Only scalars (`step`, `fill`,
  `expected_bytes`) are still `class(*)`.
- A `sluice_piece` outlives the call that makes it, so a temporary would dangle. Its dummy is
  `pointer, intent(in)`, which makes both compilers reject expressions and variables without `target`.
- That leaves `sluice_piece("d", cells%depth)` wrong under gfortran, so it must be detected.

## Detecting a misplaced section

| Check | Result under gfortran 12 |
|---|---|
| Find the last element both directly and through a `bind(c)` procedure | Shipped first. One element has no stride to disagree on. Nor has a `complex` in a 12-byte type, because the stride is rounded down to whole elements |
| Compare `is_contiguous` on those two paths | Tells `cells(i:i)%depth` from `x(i:i)`, but a strided single element is not contiguous on either path |
| Make the constructor itself `bind(c)` | The address is right, but the generated code rounds strides in the same way |
| `associated(pointer, values(:))`, with both the same array | False for all 7 misplaced arguments tried, and true for all 23 sound ones |

The module uses the last. The standard makes it true, so a correct compiler loses nothing: flang 22 accepts all 30.
gfortran's pointer still carries the size and type of `cells`, which a fresh section does not.

flang 19 aborts on any assumed-rank dummy in a procedure written in Fortran. One procedure for each rank
would avoid `select rank`, at nine times the procedures. I did not build that.

## Cost

`bench/languages` makes 400 pieces anew for each call. Fortran then reaches 92 to 93% of C++'s rate on
400 arrays of 8 KiB (80 to 81% in a shorter run). On the haloed array its get came out at 75% and 83% in two runs,
which looked like a real gap, although the client is given the same strides. With 40 rounds it was 115%:
the machine's load average was above 80 throughout, and the gap was noise. Nothing was tuned.

## Three arguments that cannot be mended

We printed the descriptors that gfortran 12 and 16 pass, in the hope of refusing these too.

| Argument | What arrives |
|---|---|
| `q`, after `p => cells%d; q => p(2:5)` | A packed copy of the wrong component. The program's own `q(1)` is wrong too |
| `cells%d`, through `class(*)` | Under 12, a packed array at the cells' address. The program's own elements are wrong too |
| `integer, pointer :: p(:) => a` | A null pointer, which by the standard is an absent `start`. The program's own `p(1)` is 0 |

The first two are what a right program passes for other values, so no check can tell. `test_gfortran_miscompiles_arguments`
asserts that Sluice stores just what the program itself reads. We were wrong about the third.

## The null pointer

An optional argument cannot tell it from an absent one, but a required argument gets its descriptor. So the plan was to give
`put` and `get` one form with `start` and one without, and to refuse a null address. A trial showed what that would break:
a model's own wrapper, which passes on an optional `start` that is absent.

| Passed to a required argument | gfortran 12 and 16 | flang 22 |
|---|---|---|
| An initialised pointer | Address, offset and span are 0 | Right |
| `=> null()` | The same | No address |
| An unallocated array | No address, and an offset of -1 | No address |
| An absent array of assumed or explicit shape | No address, and a span of 4 | A crash, if its shape is assumed |
| An absent array of assumed rank | No descriptor | A crash |

So only gfortran gets the required form. The module has no preprocessor, but a kind may depend on `compiler_version()`:
4-byte integers match the required form under gfortran and the optional one elsewhere, and the spare form takes 2-byte ones.
Under gfortran the first two rows are refused, and the rest count as absent, as before. `every`, and the `start` and `count`
of statistics, had the same fault and get the same forms.

**Cost.** A pointer that is declared `=> null()` and never associated is refused under gfortran, though the standard makes it
absent. `-Wall` may warn of a local `start` that is never allocated. The module takes 8.7 s to compile at `-O2`, where it took 7.2 s. A `shape` or `dims` that is such a pointer still counts as
absent. The first declares a scalar, to which the put is refused, and the second leaves the axes unnamed.
