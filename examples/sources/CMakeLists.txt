# Builds by itself against an installed Trainline, or as part of it.
cmake_minimum_required(VERSION 3.25)
project(TestPattern LANGUAGES CXX)
if(NOT TARGET Trainline::plugin)
  find_package(Trainline REQUIRED)
endif()

add_library(test_pattern MODULE test_pattern.cpp)
target_link_libraries(test_pattern PRIVATE Trainline::plugin)
target_compile_options(test_pattern PRIVATE -O3)
