#include "layer/unwinding.h"

#include <gnu/lib-names.h>
#include <unistd.h>
#include <unwind.h>

#include <algorithm>
#include <csignal>
#include <initializer_list>
#include <memory>
#include <vector>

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
    find(truth, "_Py_TrueStruct");
    find(take_error, "PyErr_Fetch");
    find(put_error, "PyErr_Restore");
    find(clear_error, "PyErr_Clear");
    find(item, "PyDict_GetItemString");
    find(attribute, "PyObject_GetAttrString");
    find(call, "PyObject_CallMethod");
    find(frame, "PyEval_GetFrame");
    is_here = find.missing() == nullptr;
  }

  int (*is_finalizing)() = nullptr;
  void* (*this_thread)() = nullptr;
  int (*lock)() = nullptr;
  void (*unlock)(int) = nullptr;
  void (*handled)(void**, void**, void**) = nullptr;
  void* (*from_sys)(const char*) = nullptr;
  void (*drop)(void*) = nullptr;
  void (*take_error)(void**, void**, void**) = nullptr;
  void (*put_error)(void*, void*, void*) = nullptr;
  void (*clear_error)() = nullptr;
  void* (*item)(void*, const char*) = nullptr;
  void* (*attribute)(void*, const char*) = nullptr;
  void* (*call)(void*, const char*, const char*, ...) = nullptr;
  void* (*frame)() = nullptr;
  void* none = nullptr;
  void* truth = nullptr;
  bool is_here = false;
};

// Python runs its handlers from its own loop, so only its own frames show them. This runs no code
// of Python, which might take a signal and lose its exception.
bool PythonIsHandling(const Python& python) {
  using Owned = std::unique_ptr<void, void (*)(void*)>;
  const auto owned = [&](void* object) {
    python.clear_error();
    return Owned(object, python.drop);
  };
  const auto attribute = [&](void* object, const char* name) {
    return owned(object != nullptr && object != python.none ? python.attribute(object, name)
                                                            : nullptr);
  };
  void* const modules = python.from_sys("modules");
  if (modules == nullptr || ::gettid() != ::getpid()) return false;
  // It is set just before the handlers of `atexit` run.
  if (attribute(python.item(modules, "threading"), "_SHUTTING_DOWN").get() == python.truth)
    return true;

  std::vector<void*> codes;  // Their handlers keep them.
  void* const signals = python.item(modules, "_signal");
  for (int number = 1; signals != nullptr && number < SIGRTMIN; ++number) {
    Owned handler = owned(python.call(signals, "getsignal", "i", number));
    if (Owned inner = attribute(handler.get(), "func")) handler = std::move(inner);  // A partial.
    if (const Owned code = attribute(handler.get(), "__code__")) codes.push_back(code.get());
  }
  Owned caller = owned(nullptr);
  for (void* frame = codes.empty() ? nullptr : python.frame(); frame != nullptr;
       frame = caller.get()) {
    if (std::ranges::count(codes, attribute(frame, "f_code").get()) > 0) return true;
    caller = attribute(frame, "f_back");
  }
  return false;
}

Trouble TroubleOfPython() {
  static const Python kPython;
  if (!kPython.is_here) return Trouble::kNone;
  if (kPython.is_finalizing() != 0) return Trouble::kUnwinding;
  if (kPython.this_thread() == nullptr) return Trouble::kNone;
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
  kPython.take_error(&type, &value, &trace);
  const bool is_handling = !is_failing && PythonIsHandling(kPython);
  kPython.put_error(type, value, trace);
  kPython.unlock(state);
  if (is_failing) return Trouble::kUnwinding;
  return is_handling ? Trouble::kHandling : Trouble::kNone;
}

// The layer may have a C++ library of its own, so it asks the program's.
Trouble TroubleOfCpp() {
  int (*uncaught)() = nullptr;
  const void* (*caught)() = nullptr;
  Symbols find(RTLD_DEFAULT);
  find(uncaught, "_ZSt19uncaught_exceptionsv");
  find(caught, "__cxa_current_exception_type");
  if (uncaught != nullptr && uncaught() > 0) return Trouble::kUnwinding;
  return caught != nullptr && caught() != nullptr ? Trouble::kHandling : Trouble::kNone;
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

Trouble TroubleOfThread() {
  const Callers callers = FindCallers();
  if (callers.signal) return Trouble::kHandling;
  return callers.exit ? Trouble::kUnwinding : std::max(TroubleOfCpp(), TroubleOfPython());
}

}  // namespace sluice::netcdf
