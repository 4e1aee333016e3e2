trainline_component(processing trainline_base)
# Fusing would make photon counts depend on the CPU.
set_source_files_properties(corrector.cpp PROPERTIES COMPILE_OPTIONS -ffp-contract=off)

if(TARGET test_processing)
  find_package(ZLIB REQUIRED)
  target_link_libraries(test_processing PRIVATE ZLIB::ZLIB)
endif()
