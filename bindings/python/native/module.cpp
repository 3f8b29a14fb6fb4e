// The extension sluice._native: the C++ client, call for call. The package gives it its manners.
//
// Arguments come as plain objects, so that a wrong one gets a message that names it. They are
// converted before Await lets go of the GIL.
#include <chrono>
#include <optional>
#include <utility>

#include "calls.h"
#include "client/archive_calls.h"
#include "client/run_variables.h"
#include "convert.h"
#include "dataset.h"
#include "packing/conversion.h"
#include "packing/marks.h"
#include "pending_put.h"
#include "pieces.h"
#include "quick.h"
#include "sluice/client.h"

namespace sluice::python {
namespace {

using Arg = py::handle;

// As pybind11 takes a bool.
bool ToFlag(Arg seal) {
  py::detail::make_caster<bool> flag;
  if (!flag.load(seal, /*convert=*/true)) RaiseWrongType("seal", "a bool", seal);
  return flag;
}

py::object StartPut(Arg self, Arg step, Arg declared, Arg edition, Arg pieces, Arg seal,
                    Arg timeout, Arg buffer, Arg kind) {
  const auto& writer = self.cast<const Writer&>();
  const auto* const declaration = declared.cast<const Declaration*>();
  const PutOptions options{.seal = ToFlag(seal),
                           .timeout = ToTimeout(timeout),
                           .buffer = ToNatural(buffer, "a buffer's size in bytes"),
                           .edition = edition.cast<std::uint64_t>()};
  Borrowed<Source> memory = Borrow<Source>(pieces, /*lasting=*/true);
  Pending<void> call = declaration != nullptr
                           ? writer.StartPut(ToStep(step), *declaration, memory.pieces, options)
                           : writer.StartPut(ToStep(step), memory.pieces, options);
  return PendingPutOf({std::move(memory), std::move(call)}, kind);
}

void Put(const Writer& writer, Arg step, const Declaration* declaration, std::uint64_t edition,
         Arg pieces, bool seal, Arg timeout) {
  const PutOptions options{.seal = seal, .timeout = ToTimeout(timeout), .edition = edition};
  const Borrowed<Source> memory = Borrow<Source>(pieces);
  Await([&, number = ToStep(step)] {
    return declaration != nullptr ? writer.Put(number, *declaration, memory.pieces, options)
                                  : writer.Put(number, memory.pieces, options);
  });
}

py::object Add(Arg self, Arg pieces, Arg timeout, Arg buffer) {
  const auto& draft = self.cast<const Draft&>();
  AddOptions options;
  Borrowed<Source> memory;
  try {
    options = {ToTimeout(timeout), ToNatural(buffer, "a buffer's size in bytes")};
    memory = Borrow<Source>(pieces);
  } catch (const std::exception&) {
    draft.Drop();
    throw;
  }
  Await(&Draft::Add, draft, memory.pieces, options);
  return py::none();
}

// A method whose only argument is its timeout.
template <class Class, class T>
auto Timed(Result<T> (Class::*method)(Timeout) const) {
  return
      [method](const Class& self, Arg timeout) { return Await(method, self, ToTimeout(timeout)); };
}

// A method of a reader or an observer that takes a step.
template <class Class, class T>
auto OnStep(Result<T> (Class::*method)(Step, Timeout) const) {
  return [method](const Class& self, Arg step, Arg timeout) {
    return Await(method, self, ToStep(step), ToTimeout(timeout));
  };
}

// A method of the client that takes a stream and a step.
auto OnStep(Status (Client::*method)(std::string_view, Step, Timeout) const) {
  return [method](const Client& self, Arg stream, Arg step, Arg timeout) {
    Await(method, self, ToText(stream, "a stream"), ToStep(step), ToTimeout(timeout));
  };
}

auto OnNode(Status (Client::*method)(std::uint32_t, Timeout) const) {
  return [method](const Client& self, Arg node, Arg timeout) {
    Await(method, self, ToUint32(node, "a node"), ToTimeout(timeout));
  };
}

// `indices` is a packed array of int64.
IndexList MakeList(const py::buffer& indices, Arg axes) {
  const py::buffer_info held = indices.request();
  if (held.ndim != 1 || held.itemsize != sizeof(std::int64_t) ||
      (held.size > 1 && held.strides[0] != held.itemsize)) {
    RaiseWrongType("the indices", "a packed array of int64", indices);
  }
  return Await(&IndexList::Of, std::span(static_cast<const std::int64_t*>(held.ptr), held.size),
               ToUint32(axes, "the number of axes"));
}

// How many there are, and each one's start and count as packed numbers of 64 bits.
py::tuple Holes(const OpenStep& step, Arg array, Arg start, Arg count, Arg timeout) {
  const Box within{ToNaturals(start, "a start"), ToNaturals(count, "a count")};
  const std::vector<Box> holes =
      Await(&OpenStep::HolesWithin, step, ToText(array, "an array"), within, ToTimeout(timeout));
  std::vector<std::uint64_t> numbers;
  for (const Box& hole : holes) {
    numbers.insert(numbers.end(), hole.start.begin(), hole.start.end());
    numbers.insert(numbers.end(), hole.count.begin(), hole.count.end());
  }
  return py::make_tuple(holes.size(), py::bytes(reinterpret_cast<const char*>(numbers.data()),
                                                std::span(numbers).size_bytes()));
}

py::list StatisticsOf(const OpenStep& step, const std::vector<py::tuple>& boxes, Arg timeout) {
  std::vector<Region> regions;
  regions.reserve(boxes.size());
  for (const py::tuple& each : boxes) {
    regions.push_back({ToText(each[0], "an array"),
                       Box{ToNaturals(each[1], "a start"), ToNaturals(each[2], "a count")}});
  }
  py::list found;
  for (const Statistics& each :
       Await(&OpenStep::GetStatistics, step, regions, ToTimeout(timeout))) {
    found.append(py::make_tuple(each.count, std::pair(each.minimum, each.maximum),
                                std::pair(each.integer_minimum, each.integer_maximum), each.mean));
  }
  return found;
}

void BindWriter(const py::module_& module) {
  BindPendingPut(module);

  py::class_<Draft> draft(module, "Draft");
  DefQuick<Add, 3>(draft, "add");
  draft.def("seal", Timed(&Draft::Seal)).def("drop", &Draft::Drop);

  py::class_<Writer> writer(module, "Writer");
  DefQuick<StartPut, 8>(writer, "start_put");
  writer
      .def("begin",
           [](const Writer& self, Arg step, const Declaration* declaration) {
             return declaration != nullptr ? self.Begin(ToStep(step), *declaration)
                                           : self.Begin(ToStep(step));
           })
      .def("put", &Put)
      .def("await_declaration",
           [](const Writer& self, Arg step, Arg timeout, const py::object& decode_array,
              const py::object& make) {
             const Declaration declared =
                 Await([&, number = ToStep(step), patience = ToTimeout(timeout)] {
                   return self.AwaitRoom(number, patience);
                 });
             return FromDeclaration(declared, decode_array, make);
           })
      .def("close", Timed(&Writer::Close))
      .def("detach", Timed(&Writer::Detach));
}

void BindReader(const py::module_& module) {
  py::class_<OpenStep>(module, "Step")
      .def("number", &OpenStep::step)
      .def("attempt", &OpenStep::attempt)
      .def("delivery", &OpenStep::delivery)
      .def("fingerprint", &OpenStep::fingerprint)
      .def("skipped", [](const OpenStep& self) { return FromRanges(self.skipped()); })
      .def("declaration",
           [](const OpenStep& self, const py::object& decode_array, const py::object& make) {
             return FromDeclaration(self.declaration(), decode_array, make);
           })
      .def("is_declared_as", [](const OpenStep& self,
                                const Declaration& other) { return self.declaration() == other; })
      .def("get",
           [](const OpenStep& self, Arg pieces, Arg timeout) {
             const Borrowed<Target> memory = Borrow<Target>(pieces);
             Await(&OpenStep::Get, self, memory.pieces, ToTimeout(timeout));
           })
      .def("statistics", &StatisticsOf)
      .def("holes", &Holes)
      .def("release", Timed(&OpenStep::Release))
      .def("unpin", Timed(&OpenStep::Unpin))
      .def("put_back", &OpenStep::PutBack)
      .def("later_put_back", [](const OpenStep& step) {
        return py::cpp_function(client::ArchiveCalls::LaterPutBack(step));
      });

  py::class_<Reader>(module, "Reader")
      .def("next", Timed(&Reader::Next))
      .def("open", OnStep(&Reader::Open))
      .def("release", OnStep(&Reader::Release))
      .def("skipped",
           [](const Reader& self, Arg timeout) {
             return FromRanges(Await(&Reader::Skipped, self, ToTimeout(timeout)));
           })
      .def("confirm", Timed(&Reader::Confirm));

  py::class_<Observer>(module, "Observer")
      .def("steps", Timed(&Observer::Steps))
      .def("open", OnStep(&Observer::Open))
      .def("latest", Timed(&Observer::Latest))
      .def("next", Timed(&Observer::Next));
}

Step Subscribe(const Client& client, Arg stream, Arg group, Arg given, Arg timeout) {
  Subscription terms{.ranks = ToUint32(given.attr("ranks"), "ranks"),
                     .every = ToNatural(given.attr("every"), "every"),
                     .from_oldest = given.attr("from_oldest").cast<bool>()};
  for (const Arg array : given.attr("arrays")) terms.arrays.push_back(ToText(array, "an array"));
  if (const py::object lag = given.attr("max_lag"); !lag.is_none()) {
    terms.max_lag = ToUint32(lag, "max_lag");
  }
  if (const py::object first = given.attr("first_step"); !first.is_none()) {
    terms.first_step = ToStep(first);
  }
  return Await(&Client::Subscribe, client, ToText(stream, "a stream"), ToText(group, "a group"),
               terms, ToTimeout(timeout));
}

// The reader's place is added to `chosen`, also if this throws its error.
OpenStep NextOfAny(const Client& client, const py::list& given, py::list chosen, Arg timeout) {
  std::vector<Reader> readers;
  for (const Arg reader : given) readers.push_back(reader.cast<Reader>());
  Arrival first = [&, patience = ToTimeout(timeout)] {
    const WithoutGil unlocked;
    return client.NextOfAny(readers, patience);
  }();
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  if (first.reader) chosen.append(*first.reader);
  if (!first.step) Raise(first.step.error());
  return *std::move(first.step);
}

void BindClient(const py::module_& module) {
  py::class_<Client>(module, "Client")
      .def(py::init([](const std::string& cluster_file, Arg timeout) {
        return Await(&Client::Connect, ClientOptions{.cluster_file = cluster_file,
                                                     .connect_timeout = ToTimeout(timeout),
                                                     .interrupted = SignalHandlerRaised});
      }))
      .def("cluster_id", [](const Client& self) { return FromText(self.cluster_id()); })
      .def("note_closed", [](const Client& self) { client::ArchiveCalls(self).NoteClosed(); })
      .def("open_writer",
           [](const Client& self, Arg stream, Arg participant, Arg run, Arg first, Arg timeout) {
             WriterOptions options;
             if (!run.is_none()) options.run = ToText(run, "a run");
             if (!first.is_none()) options.first_step = ToStep(first);
             const auto open = [&](const auto&... terms) { return self.OpenWriter(terms...); };
             return Await(open, ToText(stream, "a stream"), ToUint32(participant, "a participant"),
                          options, ToTimeout(timeout));
           })
      .def("open_reader",
           [](const Client& self, Arg stream, Arg group, Arg rank, Arg ranks) {
             ReaderOptions options;
             if (!ranks.is_none()) options.ranks = ToUint32(ranks, "ranks");
             return Await(&Client::OpenReader, self, ToText(stream, "a stream"),
                          ToText(group, "a group"), ToUint32(rank, "a rank"), options);
           })
      .def("open_worker",
           [](const Client& self, Arg stream, Arg group, bool stand_by, Arg time_limit,
              Arg max_deliveries, Arg timeout) {
             WorkerOptions options{stand_by};
             if (!time_limit.is_none()) options.time_limit = ToTimeout(time_limit);
             if (!max_deliveries.is_none()) {
               options.max_deliveries = ToUint32(max_deliveries, "max_deliveries");
             }
             return Await(&Client::OpenWorker, self, ToText(stream, "a stream"),
                          ToText(group, "a group"), options, ToTimeout(timeout));
           })
      .def("next_of_any", &NextOfAny)
      .def("open_observer",
           [](const Client& self, Arg stream) {
             return Await(&Client::OpenObserver, self, ToText(stream, "a stream"));
           })
      .def("declare",
           [](const Client& self, Arg stream, Arg step, const Declaration& declaration,
              Arg timeout) {
             Await(&Client::Declare, self, ToText(stream, "a stream"), ToStep(step), declaration,
                   ToTimeout(timeout));
           })
      .def("close_stream",
           [](const Client& self, Arg stream, Arg timeout) {
             Await(&Client::CloseStream, self, ToText(stream, "a stream"), ToTimeout(timeout));
           })
      .def("subscribe", &Subscribe)
      .def("unsubscribe",
           [](const Client& self, Arg stream, Arg group, Arg timeout) {
             Await(&Client::Unsubscribe, self, ToText(stream, "a stream"), ToText(group, "a group"),
                   ToTimeout(timeout));
           })
      .def("retire",
           [](const Client& self, Arg stream, Arg group, Arg rank, Arg timeout) {
             Await(&Client::Retire, self, ToText(stream, "a stream"), ToText(group, "a group"),
                   rank.is_none() ? std::nullopt : std::optional(ToUint32(rank, "a rank")),
                   ToTimeout(timeout));
           })
      .def("status",
           [](const Client& self, Arg timeout) {
             return FromStatus(Await(&Client::GetStatus, self, ToTimeout(timeout)));
           })
      .def("accept_loss", [](const Client& self,
                             Arg timeout) { Await(&Client::AcceptLoss, self, ToTimeout(timeout)); })
      .def("abort", OnStep(&Client::Abort))
      .def("rewind", OnStep(&Client::Rewind))
      .def("set_quota",
           [](const Client& self, Arg streams, Arg memory, Arg flash, Arg timeout) {
             const auto cap = [](Arg bytes, std::string_view what) {
               return bytes.is_none() ? std::nullopt : std::optional(ToNatural(bytes, what));
             };
             Await(&Client::SetQuota, self, ToText(streams, "streams"),
                   Quota{cap(memory, "memory"), cap(flash, "flash")}, ToTimeout(timeout));
           })
      .def("drain_node", OnNode(&Client::DrainNode))
      .def("remove_node", OnNode(&Client::RemoveNode));
}

// The elements that a read gives for that attribute's marks, or without one for the fill value.
py::bytes MarksAsRead(const Declaration& of_one_array,
                      const std::optional<std::string>& attribute) {
  const ArraySpec& array = of_one_array.arrays.at(0);
  Bytes marks = attribute ? Bytes() : Bytes(array.fill);
  packing::ForEachNumber(
      FindAttribute(array.attributes, attribute.value_or("")), [&](DType dtype, ByteView mark) {
        std::ranges::copy(packing::StoredMark(array, dtype, mark), std::back_inserter(marks));
      });
  if (array.dtype == DType::kBfloat16) {
    const Bytes stored = std::exchange(marks, Bytes(2 * marks.size()));
    packing::Conversion::ToRead(array, DType::kFloat32).Apply(stored, marks);
  }
  return {reinterpret_cast<const char*>(marks.data()), marks.size()};  // NOLINT(*-cast)
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.def("version", &Version);
  module.def("draw_run_name", &DrawRunName);
  module.def("run_name_in_environment", [] { return FromText(client::RunNameInEnvironment()); });
  module.def("nearest_bfloat16", [](double value) -> float { return Bfloat16(value); });
  module.def("marks_as_read", &MarksAsRead);
  module.def("check_timeout",
             [](Arg timeout) { return std::chrono::duration<double>(ToTimeout(timeout)).count(); });
  py::class_<Declaration>(module, "Declaration").def(py::init(&ToDeclaration));
  py::class_<IndexList>(module, "IndexList").def(py::init(&MakeList));
  BindWriter(module);
  BindReader(module);
  BindClient(module);
  BindDataset(module);
}

}  // namespace sluice::python
