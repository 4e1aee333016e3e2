set_property(DIRECTORY PROPERTY LABELS untimed) # See scripts/common.sh.
trainline_component(processing trainline_base)
# Fusing would make photon counts depend on the CPU. Trapping keeps GCC from vectorising.
set_source_files_properties(
  ceiling.cpp chip_sums.cpp common_mode.cpp corrector.cpp stage_correction.cpp
  stage_darks.cpp stage_pass.cpp stage_renewal.cpp
  PROPERTIES COMPILE_OPTIONS "-O3;-ffp-contract=off;-fno-trapping-math")

if(TARGET test_processing)
  find_package(ZLIB REQUIRED)
  target_link_libraries(test_processing PRIVATE ZLIB::ZLIB)
endif()
