#include "python/array_specs.h"
#include "python/bindings.h"
#include "python/gil.h"
#include "sender/source_sender.h"

namespace py = pybind11;

namespace trainline::python {
namespace {

using Receipt = std::shared_future<TrainFate>;

// The arrays are in one stretch each.
Receipt send(SourceSender& sender, std::uint64_t train, const std::vector<py::buffer>& arrays) {
  std::vector<py::buffer_info> views;
  std::vector<std::span<const std::byte>> bytes;
  for (const py::buffer& array : arrays) {
    const py::buffer_info& view = views.emplace_back(array.request());
    bytes.emplace_back(static_cast<const std::byte*>(view.ptr), view.size * view.itemsize);
  }
  const WithoutGil release;
  return sender.send(TrainId{train}, bytes);
}

std::optional<std::pair<unsigned, std::string>> fate_of(const Receipt& receipt, double timeout) {
  if (receipt.wait_for(from_seconds(timeout)) != std::future_status::ready) return std::nullopt;
  return std::pair(raw(receipt.get().kind), receipt.get().cause);
}

}  // namespace

void bind_sources(py::module_& module) {
  const py::call_guard<WithoutGil> unlocked;
  py::class_<Receipt>(module, "TrainReceipt").def("fate", fate_of, unlocked);
  py::class_<SourceSender>(module, "SourceSender")
      .def(py::init<const Config&, std::string_view, std::uint64_t>())
      .def("arrays", [](const SourceSender& sender) { return array_specs(sender.source()); })
      .def(
          "await_hall",
          [](SourceSender& sender, double timeout) { sender.await_hall(from_seconds(timeout)); },
          unlocked)
      .def("send", send)
      .def("hurry", [](SourceSender& sender, std::uint64_t train) { sender.hurry(TrainId{train}); })
      .def("accepted", &SourceSender::accepted)
      .def(
          "await_fates",
          [](SourceSender& sender, std::uint64_t count, double timeout) {
            return sender.await_fates(count, from_seconds(timeout));
          },
          unlocked)
      .def("take_failures",
           [](SourceSender& sender) {
             auto [trains, first] = sender.take_failures();
             return std::pair(trains, std::move(first));
           })
      .def("close", &SourceSender::close, unlocked);
}

}  // namespace trainline::python
