trainline_component(processing trainline_base)

if(TARGET test_processing)
  find_package(ZLIB REQUIRED)
  target_link_libraries(test_processing PRIVATE ZLIB::ZLIB)
endif()
