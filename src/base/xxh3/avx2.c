#include "base/xxh3/as_compiled.h"

const struct Xxh3Variant kXxh3Avx2 = {XXH3_64bits, Hash128};
