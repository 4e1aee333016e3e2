trainline_component(source_plugin trainline_sources ${CMAKE_DL_LIBS})
