cmake_minimum_required(VERSION 3.25)
project(Trainline VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()

option(TRAINLINE_TESTS "Build the tests and benchmarks" ON)

include(cmake/Dependencies.cmake)
include(cmake/Component.cmake)

trainline_add_folders(src)
if(TRAINLINE_TESTS)
  trainline_add_folders(tests)
  trainline_add_folders(bench)
endif()

include(cmake/Install.cmake)
if(TRAINLINE_TESTS)
  add_subdirectory(examples/devices)
  add_subdirectory(examples/stages)
endif()
