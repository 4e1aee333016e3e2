trainline_component(frontend trainline_protocol trainline_sources)
if(TARGET test_frontend)
  target_link_libraries(test_frontend PRIVATE trainline_builder)
endif()
