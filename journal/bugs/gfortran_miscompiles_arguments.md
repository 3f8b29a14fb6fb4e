# gfortran_miscompiles_arguments

**Open,** for two of its three cases, and for the third behind a wrapper. **Found by** a model, testing the Fortran binding.

**How it showed.** A put stores other values, or puts them elsewhere, for three kinds of argument: a pointer to a section of a pointer to components, components that pass through `class(*)`, and an initialised array pointer.

**Cause.** The compiler. The program reads the same wrong values without Sluice.

**What is fixed.** The initialised pointer is null, and was taken for an absent `start`, `count` or `every`. It is [now refused](../fortran-binding.md#the-null-pointer).

**Why the others stay.** [What arrives](../fortran-binding.md#three-arguments-that-cannot-be-mended) is what a right program passes for other values. Copy such an argument to an array first.

**Test.** `test_gfortran_miscompiles_arguments`, which is expected to fail in each case, and `tests/bindings/fortran/null_lists.f90`. The section used to start at 1, which works, so that case showed nothing.

**Review.** Another model agrees. The values are wrong before the library is called.

A second review printed the descriptors under gfortran 12, at `-O0` and `-O2`. The section's is word for word that of a right pointer to `salt`, with the
same values. That of the `class(*)` differs from a plain array's only in its address. So no check can refuse either without refusing right programs.
It also found that the initialised pointer is still dropped if it first passes through the program's own optional argument, which takes it for an absent one.

A third model looked for anything that a callee could ask, under gfortran 12 at `-O0` and `-O2`. The wrong section and a right pointer to `salt` agree in their values, stride and
`is_contiguous`. The components that came through `class(*)` have a plain array's stride, and are contiguous. `present` is false for the initialised pointer, as for no argument.
`-Wall -Wextra` says nothing. It agrees that no fix is possible, short of refusing every array under that compiler.

## For a report to GCC

These have not been filed, and GCC's tracker was not searched for them. Each is wrong code from a valid program, on x86-64 Linux, at `-O0` and `-O2`.

| Program | Right, as flang 22.1.8 prints | gfortran 12.2.0 (Debian) | gfortran 16.2.0 (conda-forge) |
|---|---|---|---|
| `section_of_pointer` | 1, 2 | 35, 35 | 35, 35 |
| `components_as_class` | 1, 2 | 35, 1 | 1, 2 |
| `initialised_pointer` | T | F | F |

A section of a pointer to components points at another component:

```fortran
program section_of_pointer
  type :: cell
    real :: salt, depth
  end type
  type(cell), target :: cells(3) = [cell(35, 0), cell(35, 1), cell(35, 2)]
  real, pointer :: depth(:), section(:)
  depth => cells%depth
  section => depth(2:3)
  print *, section(1), section(2)
end program
```

Components that are passed to `class(*)` are indexed as a packed array:

```fortran
program components_as_class
  type :: cell
    real :: salt, depth
  end type
  type(cell) :: cells(2) = [cell(35, 1), cell(35, 2)]
  call show(cells%depth)
contains
  subroutine show(values)
    class(*), intent(in) :: values(:)
    select type (values)
    type is (real)
      print *, values(1), values(2)
    end select
  end subroutine
end program
```

An array pointer's initial target is dropped:

```fortran
program initialised_pointer
  integer, target, save :: a(1) = [2]
  integer, pointer :: p(:) => a
  print *, associated(p, a)
end program
```
