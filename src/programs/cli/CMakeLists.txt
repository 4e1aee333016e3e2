find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(trainline ${sources})
target_compile_definitions(trainline PRIVATE TRAINLINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(trainline PRIVATE CLI11::CLI11 trainline_config
                      trainline_bridge trainline_client trainline_console trainline_device_client
                      trainline_exporter trainline_launch trainline_live trainline_salvage
                      trainline_sources)
