# Built only by `bench/devices tango`, which installs Tango.
pkg_check_modules(tango QUIET IMPORTED_TARGET tango)
if(tango_FOUND)
  foreach(side server subscriber)
    add_executable(bench_tango_${side} EXCLUDE_FROM_ALL ${side}.cpp)
    set_target_properties(bench_tango_${side} PROPERTIES CXX_STANDARD 17)
    target_link_libraries(bench_tango_${side} PRIVATE PkgConfig::tango Threads::Threads
                                                      nlohmann_json::nlohmann_json)
  endforeach()
endif()
