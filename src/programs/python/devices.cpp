#include <pybind11/stl.h>
#include <nlohmann/json.hpp>

#include <array>
#include <cmath>
#include <unordered_map>

#include "device_client/restore.h"
#include "device_protocol/values.h"
#include "python/bindings.h"
#include "python/gil.h"
#include "python/values.h"

namespace py = pybind11;

namespace trainline::python {
namespace {

using namespace devices;
using python::to_python;
using Unlocked = py::call_guard<WithoutGil>;

py::tuple to_python(const Reading& reading) {
  return py::make_tuple(to_python(reading.value), to_seconds(reading.time));
}

py::tuple to_python(const Outcome& outcome) {
  return py::make_tuple(raw(outcome.status), completion_name(outcome.completion),
                        text(outcome.cause));
}

py::tuple to_python(const Difference& each) {
  return py::make_tuple(each.device, each.property, to_python(each.saved), to_python(each.now),
                        each.moves);
}

template <class Call>
auto unlocked(Call call) {
  const WithoutGil release;
  return call();
}

// Makes events as struct sequences, with names shared: a million a second pass through here.
class Stream {
 public:
  static inline PyTypeObject* event_type = nullptr;

  explicit Stream(Subscription subscription) : subscription_(std::move(subscription)) {}

  py::list next(double timeout) {
    constexpr std::array<std::string_view, 4> kKinds = {"change", "current", "gap", "stale"};
    const auto& events = *unlocked([&] { return &subscription_.next(span(timeout)); });
    py::list list(events.size());
    for (Py_ssize_t at = 0; const Event& event : events) {
      PyObject* made = PyStructSequence_New(event_type);
      if (made == nullptr) throw py::error_already_set();
      PyList_SET_ITEM(list.ptr(), at++, made);
      std::array fields = {name(kKinds.at(raw(event.kind))), name(event.device),
                           name(event.property), to_python(event.reading.value),
                           py::cast(to_seconds(event.reading.time))};
      for (Py_ssize_t field = 0; py::object & value : fields) {
        PyStructSequence_SetItem(made, field++, value.release().ptr());
      }
    }
    return list;
  }

  void close() { subscription_.close(); }

 private:
  py::object name(std::string_view interned) {
    py::object& known = names_[interned.data()];
    if (!known) known = text(interned);
    return known;
  }

  Subscription subscription_;
  std::unordered_map<const char*, py::object> names_;
};

void bind_stream(py::module_& module) {
  static std::array<PyStructSequence_Field, 6> fields = {{{"kind", "change, current, gap or stale"},
                                                          {"device", nullptr},
                                                          {"property", "Empty for gap and stale."},
                                                          {"value", nullptr},
                                                          {"time", "Unix seconds."}}};
  static PyStructSequence_Desc description = {"trainline.Event", "What a subscriber is told.",
                                              fields.data(), fields.size() - 1};
  Stream::event_type = PyStructSequence_NewType(&description);
  module.attr("Event") = py::handle(reinterpret_cast<PyObject*>(Stream::event_type));
  py::class_<Stream>(module, "Stream").def("next", &Stream::next).def("close", &Stream::close);
}

void bind_queries(py::class_<Client>& client) {
  using Text = const std::string&;
  using Texts = const std::vector<std::string>&;
  client
      .def("find",
           [](const Client& self, Texts patterns) {
             std::vector<std::pair<std::string, std::string>> found;
             for (const auto& entry : self.directory().find(patterns)) {
               found.emplace_back(entry.name, self.class_of(entry));
             }
             return found;
           })
      .def("class_of",
           [](const Client& self, Text name) { return self.class_of(self.locate(name)); })
      .def("get",
           [](Client& self, Text device, Text property, double timeout) {
             return to_python(unlocked([&] { return self.get(device, property, span(timeout)); }));
           })
      .def("describe",
           [](Client& self, Text device, double timeout) {
             return as_json(unlocked([&] { return self.describe(device, span(timeout)); })).dump();
           })
      .def("read",
           [](Client& self, Texts patterns, Texts properties) {
             unlocked([&] { self.require_properties(patterns, properties); });
             py::dict all;
             for (const auto& [device, readings] :
                  unlocked([&] { return self.read(patterns, properties); })) {
               py::dict values;
               for (const auto& [name, reading] : readings) values[text(name)] = to_python(reading);
               all[text(device)] = values;
             }
             return all;
           })
      .def("history",
           [](Client& self, Text device, Text property, std::int64_t from_ns, std::int64_t to_ns,
              double timeout) {
             const HistoryQuery query{device, property, WallTime(Duration(from_ns)),
                                      WallTime(Duration(to_ns))};
             const History history =
                 unlocked([&] { return self.whole_history(query, span(timeout)); });
             py::list rows;
             for (const Reading& reading : history.readings) rows.append(to_python(reading));
             for (const CommandRecord& each : history.commands) {
               rows.append(py::make_tuple(to_seconds(each.time), text(each.who), text(each.what),
                                          status_name(each.status), text(each.cause)));
             }
             return rows;
           })
      .def("image",
           [](const Client& self, Text device, double timeout) {
             const Image image = unlocked([&] { return self.image(device, span(timeout)); });
             const py::bytes pixels(reinterpret_cast<const char*>(image.pixels.data()),
                                    image.pixels.size() * sizeof image.pixels[0]);
             return py::make_tuple(image.rows, image.cols, pixels);
           })
      .def("watch", [](Client& self, Texts patterns, Texts properties) {
        unlocked([&] { self.require_properties(patterns, properties); });
        return Stream(unlocked([&] { return self.watch(patterns, {.properties = properties}); }));
      });
}

// Appends to `rows` as it goes, so that the caller has them after Ctrl-C too.
void restore(Client& client, const SavedSettings& saved, bool move, const CommandOptions& options,
             const std::map<std::string, std::string>& locks, py::list& rows) {
  const auto report = [&](const Difference& each, const Outcome& outcome) {
    const WithoutGil::Interlude acquire;
    rows.append(py::make_tuple(to_python(each), to_python(outcome)));
  };
  std::optional<py::error_already_set> interruption;
  const auto interrupted = [&] {
    const WithoutGil::Interlude acquire;
    if (!interruption && PyErr_CheckSignals() != 0) interruption.emplace();
    return interruption.has_value();
  };
  unlocked([&] {
    return restore_settings(client, saved, {move, options, report, interrupted, locks});
  });
  if (interruption) throw std::move(*interruption);
}

void bind_commands(py::module_& module, py::class_<Client>& client) {
  py::class_<CommandOptions>(module, "CommandOptions")
      .def(py::init([](double timeout, std::string lock, std::string who) {
        return CommandOptions{span(timeout), std::move(lock), false, std::move(who)};
      }));
  py::class_<Receipt>(module, "Receipt")
      .def("applied", [](const Receipt& self) { return to_python(self.applied); })
      .def("secured",
           [](const Receipt& self) { return to_python(unlocked([&] { return self.secured(); })); })
      .def("ended", [](const Receipt& self, double timeout) -> py::object {
        const auto status = unlocked([&] { return self.ended.wait_for(span(timeout)); });
        if (status != std::future_status::ready) return py::none();
        return to_python(self.ended.get());
      });
  using Text = const std::string&;
  client.def("set", &Client::set, Unlocked())
      .def("call", &Client::call, Unlocked())
      .def("lock",
           [](Client& self, Text device, double life, const CommandOptions& options) {
             return to_python(unlocked([&] { return self.lock(device, span(life), options); }));
           })
      .def("unlock",
           [](Client& self, Text device, const CommandOptions& options) {
             return to_python(unlocked([&] { return self.unlock(device, options); }));
           })
      .def("save",
           [](Client& self, const std::vector<std::string>& patterns) {
             const Snapshot snapshot = unlocked([&] { return save_settings(self, patterns); });
             return std::pair(snapshot.saved, snapshot.left_out_text());
           })
      .def("compare",
           [](Client& self, const SavedSettings& saved) {
             py::list rows;
             for (const auto& each : unlocked([&] { return compare_settings(self, saved); })) {
               rows.append(to_python(each));
             }
             return rows;
           })
      .def("restore", restore);
}

}  // namespace

void bind_devices(py::module_& module) {
  bind_stream(module);
  py::class_<Client> client(module, "Devices");
  client.def(py::init<const Config&>());
  bind_queries(client);
  bind_commands(module, client);
}

}  // namespace trainline::python
