trainline_component(stages trainline_builder trainline_net ${CMAKE_DL_LIBS})
