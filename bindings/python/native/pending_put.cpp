#include "pending_put.h"

#include <pthread.h>

#include <array>
#include <memory>

#include "convert.h"
#include "quick.h"

namespace sluice::python {
namespace {

// Both are used only with the GIL held, or in a child that has one thread.
PyTypeObject* put_type = nullptr;  // NOLINT(*-avoid-non-const-global-variables)
std::uint64_t forks = 0;           // NOLINT(*-avoid-non-const-global-variables)

struct PutObject {
  PyObject head;
  // Null once it is cancelled. A call in progress on another thread keeps it alive.
  std::shared_ptr<StartedPut> put;
  std::uint64_t forks_before;
  bool reported;  // Its own end has been returned or raised. An interrupt is not that.
};

PutObject& ObjectOf(py::handle self) {
  return *reinterpret_cast<PutObject*>(self.ptr());  // NOLINT(*-reinterpret-cast)
}

std::shared_ptr<StartedPut> PutOf(py::handle self) {
  const PutObject& object = ObjectOf(self);
  if (object.put && object.forks_before == forks) return object.put;
  const py::object refusal =
      Call(Import("sluice._handle", "refusal"), py::make_tuple("the put's writer"),
           py::dict(py::arg("is_closed") = !object.put));
  PyErr_SetObject(refusal.get_type().ptr(), refusal.ptr());
  throw py::error_already_set();
}

// As Await, and notes that the put's error has been raised.
template <class... Arguments>
void AwaitPut(py::handle self, StartedPut& put, auto method, Arguments... arguments) {
  const Status ended = [&] {
    const WithoutGil unlocked;
    return std::invoke(method, put.call, arguments...);
  }();
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  if (ended) return;
  ObjectOf(self).reported = true;
  Raise(ended.error());
}

py::object IsDone(py::handle self) { return py::bool_(PutOf(self)->call.Done()); }

py::object WaitForPut(py::handle self) {
  AwaitPut(self, *PutOf(self), &Pending<void>::Wait);
  ObjectOf(self).reported = true;
  return py::none();
}

py::object WaitCopied(py::handle self) {
  const std::shared_ptr<StartedPut> put = PutOf(self);
  AwaitPut(self, *put, &Pending<void>::WaitCopied);
  std::exchange(put->memory, {});
  return py::none();
}

py::object RetryPut(py::handle self, py::handle timeout) {
  const Timeout patience = ToTimeout(timeout);
  AwaitPut(self, *PutOf(self), &Pending<void>::Retry, patience);
  return py::none();
}

// As a wait, but its error stays unreported.
py::object PeekAtPut(py::handle self) {
  Await(&Pending<void>::Wait, PutOf(self)->call);
  return py::none();
}

py::object CheckUsable(py::handle self) {
  PutOf(self);
  return py::none();
}

py::object IsOpen(py::handle self) { return py::bool_(ObjectOf(self).put != nullptr); }
py::object IsReported(py::handle self) { return py::bool_(ObjectOf(self).reported); }

py::object CancelPut(py::handle self) {
  ObjectOf(self).put.reset();
  return py::none();
}

void FreePut(PyObject* self) {
  PyTypeObject* const type = Py_TYPE(self);
  std::destroy_at(&ObjectOf(self).put);
  type->tp_free(self);
  Py_DECREF(type);
}

}  // namespace

py::object PendingPutOf(StartedPut put, py::handle kind) {
  auto* const type = reinterpret_cast<PyTypeObject*>(kind.ptr());  // NOLINT(*-reinterpret-cast)
  if (!PyType_Check(kind.ptr()) || PyType_IsSubtype(type, put_type) == 0)
    RaiseWrongType("a put's class", "derived from PendingPut", kind);
  auto shared = std::make_shared<StartedPut>(std::move(put));
  py::object self = Own(type->tp_alloc(type, 0));
  std::construct_at(&ObjectOf(self).put, std::move(shared));
  ObjectOf(self).forks_before = forks;
  return self;
}

void BindPendingPut(const py::module_& module) {
  static std::array methods{
      Quick<IsDone, 0>("done", "done($self)\n--\n\nWhether `wait` would return or raise at once."),
      Quick<WaitForPut, 0>("wait",
                           "wait($self)\n--\n\nReturns when the put is saved, or raises. Either "
                           "way the arrays are free again."),
      Quick<WaitCopied, 0>(
          "wait_copied",
          "wait_copied($self)\n--\n\nReturns or raises once the arrays are free. Only `wait` says "
          "that the put is saved.\n\nThat is as soon as they are all in the put's `buffer`, or "
          "else when the put ends."),
      Quick<RetryPut, 1>("_retry"),
      Quick<PeekAtPut, 0>("_peek"),
      Quick<CheckUsable, 0>("_check_usable"),
      Quick<IsOpen, 0>("_is_open"),
      Quick<IsReported, 0>("_is_reported"),
      Quick<CancelPut, 0>("_cancel"),
      PyMethodDef{}};
  // NOLINTBEGIN(*-reinterpret-cast)
  std::array slots{PyType_Slot{Py_tp_dealloc, reinterpret_cast<void*>(FreePut)},
                   PyType_Slot{Py_tp_methods, methods.data()}, PyType_Slot{}};
  PyType_Spec spec{"sluice._native.PendingPut", sizeof(PutObject), 0,
                   Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE | Py_TPFLAGS_DISALLOW_INSTANTIATION,
                   slots.data()};
  py::object type = Own(PyType_FromSpec(&spec));
  module.attr("PendingPut") = type;
  put_type = reinterpret_cast<PyTypeObject*>(type.release().ptr());
  // NOLINTEND(*-reinterpret-cast)
  pthread_atfork(nullptr, nullptr, [] { ++forks; });
}

}  // namespace sluice::python
