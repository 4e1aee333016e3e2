#include "metrics/exposition.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace trainline {
namespace {

TEST(Exposition, NamesUnitsAndKindsAndLeavesTextOut) {
  const nlohmann::json status{{"cpu_s", 1.5},
                              {"free_bytes", 18'000'000'000'000'000'000ULL},
                              {"name", "a \"text\""},
                              {"ready", true},
                              {"warnings", {"one", "two"}}};
  EXPECT_EQ(exposition(storage_node(3), status), R"(# TYPE trainline_cpu_seconds_total counter
trainline_cpu_seconds_total{node="storage-3",role="storage"} 1.5
# TYPE trainline_free_bytes gauge
trainline_free_bytes{node="storage-3",role="storage"} 18000000000000000000
# TYPE trainline_ready gauge
trainline_ready{node="storage-3",role="storage"} 1
# TYPE trainline_warnings gauge
trainline_warnings{node="storage-3",role="storage"} 2
)");
}

TEST(Exposition, TheBucketsOfAHistogramAddUp) {
  const auto status = nlohmann::json::parse(R"({"phase_s": {"label": "phase", "bounds": [0.5],
      "histograms": {"saved": {"counts": [2, 1], "sum": 1.25}}}})");
  EXPECT_EQ(exposition(control_node(0), status), R"(# TYPE trainline_phase_seconds histogram
trainline_phase_seconds_bucket{node="control-0",role="control",phase="saved",le="0.5"} 2
trainline_phase_seconds_bucket{node="control-0",role="control",phase="saved",le="+Inf"} 3
trainline_phase_seconds_sum{node="control-0",role="control",phase="saved"} 1.25
trainline_phase_seconds_count{node="control-0",role="control",phase="saved"} 3
)");
}

}  // namespace
}  // namespace trainline
