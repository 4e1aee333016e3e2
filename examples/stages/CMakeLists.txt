# Builds by itself against an installed Trainline, or as part of it.
cmake_minimum_required(VERSION 3.25)
project(RadialProfile LANGUAGES CXX)
if(NOT TARGET Trainline::plugin)
  find_package(Trainline REQUIRED)
endif()

add_library(radial_profile MODULE radial_profile.cpp)
target_link_libraries(radial_profile PRIVATE Trainline::plugin)
target_compile_options(radial_profile PRIVATE -O3)
