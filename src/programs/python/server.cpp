// The C++ device server, with drivers that call into python/trainline/driver.py.

#include <fmt/format.h>
#include <pybind11/stl/filesystem.h>
#include <nlohmann/json.hpp>

#include <mutex>
#include <shared_mutex>
#include <thread>

#include "device_protocol/directory.h"
#include "device_server/groups.h"
#include "device_server/server.h"
#include "net/roster_follower.h"
#include "python/bindings.h"
#include "python/gil.h"
#include "python/values.h"
#include "security/credentials.h"

namespace py = pybind11;

namespace trainline::python {
namespace {

using namespace devices;

// A Python object that the server's threads may copy and drop without the GIL.
using Held = std::shared_ptr<py::object>;

Held hold(py::object object) {
  return {new py::object(std::move(object)), [](py::object* held) {
            const py::gil_scoped_acquire acquire;
            delete held;
          }};
}

bool is_unconfirmed(const py::error_already_set& error) {
  return error.matches(py::module_::import("trainline._runner").attr("Unconfirmed"));
}

// The server shows a short cause. The traceback is for the driver's author.
[[noreturn]] void rethrow_for_server(const py::error_already_set& error) {
  const std::string message = py::str(error.value());
  if (error.matches(py::module_::import("trainline.driver").attr("Refusal")))
    throw Refusal(message);
  if (is_unconfirmed(error)) throw Unconfirmed(message);
  py::module_::import("traceback")
      .attr("print_exception")(error.type(), error.value(),
                               error.trace() ? error.trace() : py::none());
  throw std::runtime_error(std::string(py::str(error.type().attr("__name__"))) + ": " + message);
}

// A driver's context, as Python sees it. Python may keep it for longer than the driver lasts, and
// may use it from any thread. The GIL guards its fields.
class Link : public std::enable_shared_from_this<Link> {
 public:
  explicit Link(Context& context) : context_(&context) {}

  // Runs one of the driver's calls or jobs.
  template <class Call>
  bool in_turn(Call call) {
    const py::gil_scoped_acquire acquire;
    turn_ = std::this_thread::get_id();
    try {
      const bool underway = call().is(py::bool_(true));
      turn_ = {};
      return underway;
    } catch (const py::error_already_set& error) {
      turn_ = {};
      const std::exception_ptr lapse = std::exchange(lapse_, nullptr);
      if (lapse && !is_unconfirmed(error)) std::rethrow_exception(lapse);
      rethrow_for_server(error);
    }
  }

  void cut() {
    {
      const py::gil_scoped_acquire acquire;
      context_ = nullptr;
    }
    const std::lock_guard await_publishers(publishing_);
  }

  [[nodiscard]] Context& context() const {
    if (context_ == nullptr) throw std::runtime_error("this driver has been closed");
    return *context_;
  }

  [[nodiscard]] Context& context_in_turn() const {
    if (turn_ == std::this_thread::get_id()) return context();
    throw std::runtime_error("only the driver's own calls may do this; from a thread, use after()");
  }

  void require_wanted() {
    try {
      context_in_turn().require_wanted();
    } catch (const Refusal&) {
      lapse_ = std::current_exception();
      throw;
    }
  }

  // Other drivers carry on while this one waits for the disk.
  template <class Call>
  void with_the_disk(Call call) const {
    Context& context = context_in_turn();
    const py::gil_scoped_release release;
    call(context);
  }

  // Likewise, but from any thread, so the driver may be closed meanwhile.
  void publish_setting(std::string_view name, Value value) const {
    Context& context = this->context();
    std::shared_lock uncut(publishing_);
    const WithoutGil release;
    const auto until_it_has_ended = std::move(uncut);  // Before it waits for the GIL.
    context.publish(name, std::move(value));
  }

  // While a call takes long the server publishes UNKNOWN, which is not for that call to see.
  [[nodiscard]] std::string state() const {
    if (turn_ == std::this_thread::get_id()) return std::string(state_name(context().state()));
    return std::get<std::string>(context().value("state"));
  }

  void after(double delay, py::object job) {
    context().after(span(delay), [self = shared_from_this(), job = hold(std::move(job))] {
      self->in_turn([&] { return (*job)(); });
    });
  }

 private:
  Context* context_;
  mutable std::shared_mutex publishing_;  // Shared while `context_` is used without the GIL.
  std::thread::id turn_;
  std::exception_ptr lapse_;  // On its way through Python, which would lose its type.
};

class PythonDriver final : public Driver {
 public:
  PythonDriver(Context& context, const py::object& make) : link_(std::make_shared<Link>(context)) {
    try {
      link_->in_turn([&] {
        runner_ = hold(make(link_));
        return py::none();
      });
    } catch (...) {
      link_->cut();
      throw;
    }
  }

  ~PythonDriver() override {
    try {
      link_->in_turn([&] { return runner_->attr("close")(); });
    } catch (const std::exception& /*printed already*/) {
      // The device is given up all the same.
    }
    link_->cut();
  }

  Progress write(std::string_view property, const Value& value) override {
    return progress([&] { return runner_->attr("write")(property, to_python(value)); });
  }

  Progress call(std::string_view command, std::span<const Value> arguments) override {
    return progress([&] {
      py::list values;
      for (const Value& argument : arguments) values.append(to_python(argument));
      return runner_->attr("call")(command, values);
    });
  }

 private:
  template <class Call>
  Progress progress(Call call) {
    return link_->in_turn(call) ? Progress::underway : Progress::finished;
  }

  std::shared_ptr<Link> link_;
  Held runner_;
};

State state_named(const std::string& name) {
  for (auto code = raw(State::init); code <= raw(State::error); ++code) {
    if (state_name(State{code}) == name) return State{code};
  }
  throw Error(Status::invalid, fmt::format("there is no state \"{}\"", name));
}

std::vector<State> states_named(const std::vector<std::string>& names) {
  std::vector<State> states;
  std::ranges::transform(names, std::back_inserter(states), state_named);
  return states;
}

// `prepare` takes a table's place in the file and the names of its keys, and returns what makes a
// driver of a Link.
DeviceClass device_class(const Config& config, Schema schema, py::object prepare) {
  return
      [&config, schema = std::move(schema), prepare = hold(std::move(prepare))](Options& options) {
        const py::gil_scoped_acquire acquire;
        py::list keys;
        for (const auto& [key, value] : options.unread()) keys.append(text(key));
        // NOLINTNEXTLINE(cppcoreguidelines-pro-type-static-cast-downcast): see TableOptions.
        const std::string& name = static_cast<TableOptions&>(options).table_name;
        const auto table =
            std::ranges::find(config.devices, name, &DeviceGroup::name) - config.devices.begin();
        options = Options(options.count(), {});
        try {
          return Blueprint{schema, [make = hold((*prepare)(table, keys))](Context& context) {
                             return std::make_unique<PythonDriver>(context, *make);
                           }};
        } catch (const py::error_already_set& error) {
          throw std::invalid_argument(py::str(error.value()));
        }
      };
}

void check_server(const Config& config, const std::string& name) {
  check_devices(config);
  if (parse_node_name(name) || Directory(config).hosted_by(name).empty()) {
    throw std::invalid_argument(fmt::format(
        "a program needs a name that no node has, and [[devices]] with server = \"{}\" in {}", name,
        config.file.string()));
  }
  if (security::own_rank(config) != security::Rank::node) {
    throw std::runtime_error("serving devices needs the hall's secrets/node");
  }
}

using PythonClasses = std::map<std::string, std::pair<Schema, py::object>>;

// Its drivers need the GIL to end, so it must be closed, and not just dropped.
class PythonServer {
 public:
  PythonServer(Config config, const std::string& name,
               const std::optional<std::filesystem::path>& folder, const PythonClasses& given)
      : config_(std::move(config)) {
    Classes classes;
    for (const auto& [key, parts] : given) {
      classes[key] = device_class(config_, parts.first, parts.second);
    }
    const py::gil_scoped_release release;
    try {
      check_server(config_, name);
      roster_.emplace(config_);
      server_.emplace(config_, name, folder.value_or(config_.hall.data_dir / name), classes);
    } catch (const std::invalid_argument& error) {
      throw Error(Status::invalid, error.what());
    } catch (const std::runtime_error& error) {
      throw Error(Status::failed, error.what());
    }
  }

  // Whether it is ready, its warnings, and its conflict.
  std::tuple<bool, std::vector<std::string>, std::string> standing() {
    if (!server_) throw Error(Status::failed, "the server has been closed");
    nlohmann::json status;
    server_->describe(status);
    return {status["ready"], status["warnings"], server_->conflict()};
  }

  void close() {
    server_.reset();
    roster_.reset();
  }

 private:
  Config config_;
  std::optional<RosterFollower> roster_;
  std::optional<Server> server_;
};

void bind_schema(py::module_& module) {
  using Names = const std::vector<std::string>&;
  using Ends = std::pair<double, double>;
  py::class_<Property>(module, "Property")
      .def(py::init([](std::string name, std::uint8_t type, std::uint8_t access, Value initial,
                       std::string unit, Ends limits, Ends warning, Ends alarm, Names allowed_in,
                       std::string help) {
        const auto range = [](Ends ends) { return Range{ends.first, ends.second}; };
        return Property{std::move(name),    Type{type},      Access{access},
                        std::move(initial), std::move(unit), range(limits),
                        range(warning),     range(alarm),    states_named(allowed_in),
                        std::move(help)};
      }));
  py::class_<CommandSpec>(module, "CommandSpec")
      .def(py::init([](std::string name, std::vector<Property> arguments, Names allowed_in,
                       std::string help) {
        return CommandSpec{std::move(name), std::move(arguments), states_named(allowed_in),
                           std::move(help)};
      }));
  py::class_<Schema>(module, "Schema")
      .def(py::init<std::string, std::vector<Property>, std::vector<CommandSpec>>());
}

void bind_link(py::module_& module) {
  using Text = const std::string&;
  py::class_<Link, std::shared_ptr<Link>>(module, "Link")
      .def("name", [](const Link& self) { return self.context().name(); })
      .def("index", [](const Link& self) { return self.context().index(); })
      .def("value",
           [](const Link& self, Text name) { return to_python(self.context().value(name)); })
      .def("publish", [](const Link& self, Text name,
                         Value value) { self.context().publish(name, std::move(value)); })
      .def("publish_setting", [](const Link& self, Text name,
                                 Value value) { self.publish_setting(name, std::move(value)); })
      .def("after", &Link::after)
      .def("set_state",
           [](const Link& self, Text name) { self.context_in_turn().set_state(state_named(name)); })
      .def("remember",
           [](const Link& self, Text name) {
             self.with_the_disk([&](Context& it) { it.remember(name); });
           })
      .def("require_wanted", &Link::require_wanted)
      .def("state", &Link::state)
      .def("finish", [](const Link& self) { self.with_the_disk([](Context& it) { it.finish(); }); })
      .def("interrupt", [](const Link& self, Text cause) {
        self.with_the_disk([&](Context& it) { it.interrupt(cause); });
      });
}

}  // namespace

void bind_server(py::module_& module) {
  bind_schema(module);
  bind_link(module);
  const py::call_guard<py::gil_scoped_release> unlocked;
  py::class_<PythonServer>(module, "Server")
      .def(py::init<Config, const std::string&, const std::optional<std::filesystem::path>&,
                    const PythonClasses&>())
      .def("standing", &PythonServer::standing, unlocked)
      .def("close", &PythonServer::close, unlocked);
}

}  // namespace trainline::python
