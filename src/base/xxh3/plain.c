#include "base/xxh3/as_compiled.h"

const struct Xxh3Variant kXxh3Plain = {XXH3_64bits, Hash128};
