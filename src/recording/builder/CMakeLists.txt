trainline_component(builder trainline_delivery)
if(TARGET test_builder)
  target_link_libraries(test_builder PRIVATE trainline_frontend)
endif()
