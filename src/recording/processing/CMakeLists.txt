set_property(DIRECTORY PROPERTY LABELS untimed) # See scripts/common.sh.
trainline_component(processing trainline_base PkgConfig::lz4)
# Fusing would make photon counts depend on the CPU. Trapping keeps GCC from vectorising.
set_source_files_properties(
  calibration/ceiling.cpp calibration/chip_sums.cpp calibration/common_mode.cpp
  calibration/corrector.cpp calibration/stage_correction.cpp calibration/stage_darks.cpp
  calibration/stage_pass.cpp calibration/stage_renewal.cpp spots/spot_finder.cpp
  spots/candidates.cpp spots/column_sums.cpp spots/spot_search.cpp spots/search_mask.cpp scattering/integrator.cpp
  plain/bitshuffle.cpp plain/byte_planes.cpp plain/plain_values.cpp
  PROPERTIES COMPILE_OPTIONS "-O3;-ffp-contract=off;-fno-trapping-math")

if(TARGET test_processing)
  find_package(ZLIB REQUIRED)
  target_link_libraries(test_processing PRIVATE ZLIB::ZLIB)
endif()
