trainline_component(console trainline_client trainline_device_client trainline_http trainline_live)

# The pages are compiled in, so that the program serves them wherever it is copied.
file(GLOB_RECURSE assets CONFIGURE_DEPENDS web/*)
set(embedded ${CMAKE_CURRENT_BINARY_DIR}/assets.cpp)
add_custom_command(
  OUTPUT ${embedded}
  COMMAND ${CMAKE_COMMAND} -DFOLDER=${CMAKE_CURRENT_SOURCE_DIR}/web -DOUTPUT=${embedded} -P
          ${CMAKE_CURRENT_SOURCE_DIR}/Embed.cmake
  DEPENDS ${assets} Embed.cmake)
target_sources(trainline_console PRIVATE ${embedded})

install(FILES web/vendor/LICENSES.txt DESTINATION share/doc/trainline/licenses RENAME console
        COMPONENT runtime)
