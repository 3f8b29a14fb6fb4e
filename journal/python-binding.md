# Binding the client to Python

**Problem.** Python should move arrays about as fast as C++, with any version of NumPy.

**Choice.** The extension reaches arrays through `memoryview`.

The goal was 90% of C++'s rate on large arrays and 50% on 400 small ones, in little code. All figures are from one
32-core machine under heavy other load (load average 50 to 450), so trust only their order of size.

## Reaching the arrays

A large array costs the binding nothing, so the choice turns on the cost per array. I wrote the binding first, by
judgement, and then timed the alternatives on 400 arrays of 8 KiB, whose put takes C++ about 2.8 ms and whose get
takes 2.5 ms with open and release. The trial is `alternatives/python-array-access/`.

| Way to describe 400 arrays | Time | Verdict |
|---|--:|---|
| ctypes structures for the C interface | 909 µs | No compiler needed, and it might just pass, but it adds a third to each call |
| pybind11's `py::array` | 2 µs | Wrong: built with Debian's pybind11 2.10, it gives `itemsize` 0 under NumPy 2.4, with no error |
| pybind11's `buffer_info` | 29 µs | Fine |
| `memoryview` | 27 µs | Chosen. It also keeps the memory alive and unresized, which a non-blocking put needs |

`py::array` reads NumPy's private structures, which changed in NumPy 2. The buffer protocol is CPython's, so the
extension has no tie to NumPy's version. The tests pass on Python 3.11 with NumPy 1.24, and all but the size and
install tests were also run on 3.13 with NumPy 2.5.

`str(array.dtype)` would be the shortest way to learn a type, but takes 650 µs for 400. So the buffer's format code is
read first, and NumPy is asked only about odd cases (unaligned data) and to word the error.

`bench/languages/run.py`, three rounds, as a share of C++'s rate:

| Case | Put | Get |
|---|--:|--:|
| 1 GiB | 100% | 87% |
| 1 GiB, run again with seven rounds | 101% | 121% |
| haloed | 104% | 135% |
| 400 small | 107% | 118% |

Python makes the same C++ call, so neither 87% nor 135% can be real: the difference is below this machine's noise.

How 400 small arrays are read matters more than the binding does:

| Call | Time |
|---|--:|
| `step.read_into(arrays)` | 1.1 to 1.2 ms |
| `step.read()`, which allocates | 1.4 ms |
| `step.read({name: index})` | 3.3 to 3.6 ms |
| `step[name][...]` for each, a round trip apiece | 20 to 38 ms |

Turning a declaration of 400 arrays into Python objects takes 1.4 ms, more than the get. A reader therefore keeps the
last one and compares it in C++.

## When a loop releases a step

This was the rule up to 0.3.0. It lost steps, and now [only `release()` releases](releasing-in-python.md).

If `for step in reader:` released nothing, the most natural program would fill the cluster and stall the model. So the
loop releases a step when it asks for the next. An iterator cannot tell `break` from an exception, so neither releases:
a step read twice is better than one lost.

At first the loop released every step, and `__length_hint__` raised, to stop `list(reader)`. That missed
`[step for step in reader]` and `[step["t"] for step in reader]`, which lost a whole stream. Three rules were weighed; only
the last was built.

| Rule for a step that was never read | Flaw |
|---|---|
| Refuse if its reference count shows a holder besides the loop variable | `list(islice(reader, 3))` has one holder, like a plain loop. `enumerate` has two, like a comprehension |
| Release it once it is garbage | The loop variable holds it until the next step arrives, which with a queue limit of 1 is never |
| Always refuse, and release nothing | A loop that skips a step must call `step.release()` |

The last costs one line, which the error names, and depends on nothing but what the program did.

## Slices with a step

The service reads boxes. A piece for each selected run would be one piece an element for `[..., ::2]`; the enclosing
box of `[::2**40]` would be terabytes. The package reads the enclosing box when it fits in 8 MiB, and otherwise halves
the selection. It also halves on a hole, which may lie between the selected elements. A step of -1 is only a view.

## Being a guest

- The client polls a callback every 100 ms. Only the main thread runs Python's signal handlers, so only it takes the GIL.
- CPython ends a daemon thread that takes the GIL during exit by unwinding it, which a `noexcept` destructor turns into
  an abort. That is why `WithoutGil` replaces `gil_scoped_release`. I did not try the latter; a test covers the exit.
- I first wrote a blocking put as `StartPut` and `Wait`, and a deleter that skips destructors after `fork`. Reading the
  finished client showed both to be wrong: a blocking call runs on its caller's thread and saves two thread switches,
  and the client already guards its own destructors.

## Packaging

Debian 12 has no scikit-build-core, so a short build backend (`packaging/wheel_backend.py`) calls CMake. A build from a git URL has no fetched libraft,
which led to `SLUICE_CLIENT_ONLY`. One test builds a wheel from a git URL and installs that wheel, so both routes cost
one compile. That took 4.5 CPU-minutes optimised (on Python 3.13) and 3 unoptimised, so the test builds it unoptimised.
