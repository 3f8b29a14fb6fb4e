#pragma once
#include <cstdlib>
#define KNOB(name, fallback) ([]{ static const long v = getenv(#name) ? atol(getenv(#name)) : (long)(fallback); return v; }())
#include <cstddef>
inline const std::byte* g_lend_lo; inline const std::byte* g_lend_hi; inline int g_lend_fd = -1; inline thread_local bool g_is_control;
