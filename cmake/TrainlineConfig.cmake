# find_package(Trainline) gives Trainline::plugin, for modules that the program loads.
include(CMakeFindDependencyMacro)
find_dependency(fmt)
find_dependency(nlohmann_json)
include(${CMAKE_CURRENT_LIST_DIR}/TrainlineTargets.cmake)
