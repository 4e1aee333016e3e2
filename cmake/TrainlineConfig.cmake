# find_package(Trainline) gives Trainline::plugin, for modules that the program loads.
include(${CMAKE_CURRENT_LIST_DIR}/TrainlineTargets.cmake)
