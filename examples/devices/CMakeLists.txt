# Builds by itself against an installed Trainline, or as part of it.
cmake_minimum_required(VERSION 3.25)
project(Heater LANGUAGES CXX)
if(NOT TARGET Trainline::plugin)
  find_package(Trainline REQUIRED)
endif()

add_library(heater MODULE heater.cpp)
target_link_libraries(heater PRIVATE Trainline::plugin)
