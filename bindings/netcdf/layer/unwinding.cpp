#include "layer/unwinding.h"

#include <gnu/lib-names.h>
#include <unwind.h>

#include <cstdint>
#include <initializer_list>

#include "layer/symbols.h"

namespace sluice::netcdf {
namespace {

// All but the first are in Python's stable interface.
struct Python {
  Python() {
    Symbols(RTLD_DEFAULT)(is_finalizing, "_Py_IsFinalizing");  // Its name before 3.13.
    Symbols find(RTLD_DEFAULT);
    if (is_finalizing == nullptr) find(is_finalizing, "Py_IsFinalizing");
    find(this_thread, "PyGILState_GetThisThreadState");
    find(lock, "PyGILState_Ensure");
    find(unlock, "PyGILState_Release");
    find(handled, "PyErr_GetExcInfo");
    find(from_sys, "PySys_GetObject");
    find(drop, "Py_DecRef");
    find(none, "_Py_NoneStruct");
    is_here = find.missing() == nullptr;
  }

  int (*is_finalizing)() = nullptr;
  void* (*this_thread)() = nullptr;
  int (*lock)() = nullptr;
  void (*unlock)(int) = nullptr;
  void (*handled)(void**, void**, void**) = nullptr;
  void* (*from_sys)(const char*) = nullptr;
  void (*drop)(void*) = nullptr;
  void* none = nullptr;
  bool is_here = false;
};

bool PythonMayBeFailing() {
  static const Python kPython;
  if (!kPython.is_here) return false;
  if (kPython.is_finalizing() != 0) return true;
  if (kPython.this_thread() == nullptr) return false;
  const auto is_some = [](const void* object) {
    return object != nullptr && object != kPython.none;
  };
  const int state = kPython.lock();
  void* type = nullptr;
  void* value = nullptr;
  void* trace = nullptr;
  kPython.handled(&type, &value, &trace);
  // At a prompt or in a notebook, the program goes on after an exception has been printed.
  const bool is_failing = is_some(value) || (is_some(kPython.from_sys("last_value")) &&
                                             !is_some(kPython.from_sys("ps1")));
  for (void* const object : {type, value, trace}) kPython.drop(object);
  kPython.unlock(state);
  return is_failing;
}

// The layer may have a C++ library of its own, so it asks the program's.
bool HasExceptionUnderWay() {
  int (*uncaught)() = nullptr;
  Symbols(RTLD_DEFAULT)(uncaught, "_ZSt19uncaught_exceptionsv");
  const void* (*caught)() = nullptr;
  Symbols(RTLD_DEFAULT)(caught, "__cxa_current_exception_type");
  return (uncaught != nullptr && uncaught() > 0) || (caught != nullptr && caught() != nullptr);
}

struct Callers {
  bool exit = false;
  bool signal = false;
};

// A handler that was given to `atexit` after the layer's own runs before that one.
Callers FindCallers() {
  static const auto kExit =
      reinterpret_cast<std::uintptr_t>(::dlsym(::dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD), "exit"));
  Callers callers;
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* result) {
        Callers& found = *static_cast<Callers*>(result);
        int was_interrupted = 0;
        _Unwind_GetIPInfo(frame, &was_interrupted);
        found = {.exit = _Unwind_GetRegionStart(frame) == kExit, .signal = was_interrupted != 0};
        return found.exit || found.signal ? _URC_END_OF_STACK : _URC_NO_REASON;
      },
      &callers);
  return callers;
}

}  // namespace

bool ThreadMayBeFailing() {
  const Callers callers = FindCallers();
  return callers.exit || callers.signal || HasExceptionUnderWay() || PythonMayBeFailing();
}

bool IsInSignalHandler() { return FindCallers().signal; }

}  // namespace sluice::netcdf
