#pragma once

namespace trainline::stages {

// The whole life of a stage's process, which a builder starts. Returns its exit code.
int run_worker();

}  // namespace trainline::stages
