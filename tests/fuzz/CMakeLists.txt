# scripts/fuzz turns this on. Other builds only compile the targets, so that they cannot go stale.
option(TRAINLINE_FUZZ "Link the fuzz targets with libFuzzer" OFF)

add_library(fuzz_harness OBJECT harness.cpp)
target_link_libraries(fuzz_harness PUBLIC trainline_config trainline_device_protocol
                                          trainline_files trainline_net)

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS fuzz_*.cpp)
foreach(source IN LISTS sources)
  get_filename_component(name ${source} NAME_WE)
  if(TRAINLINE_FUZZ)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer LINKER:--wrap=crc32_iscsi)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} PRIVATE fuzz_harness)
  add_dependencies(fuzzers ${name})
endforeach()
target_link_libraries(fuzz_dectris PRIVATE trainline_dectris)
