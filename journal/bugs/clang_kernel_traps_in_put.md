# clang_kernel_traps_in_put

**Found by** a model, reviewing the codec.

**How it showed.** Built with Clang, the kernel for processors without AVX2 killed a program that traps `invalid`.

**Cause.** Clang shifts lanes to the left by multiplying with a power of two that it makes as a float.

**Fix.** The kernel shifts 64-bit numbers to the right instead.

**Test.** `test_clang_kernel_traps_in_put`.

**Cost.** Not measured. Processors with AVX2 do not use that kernel.
