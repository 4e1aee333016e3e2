find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(trainline ${sources})
target_compile_definitions(trainline PRIVATE TRAINLINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(trainline PRIVATE CLI11::CLI11 trainline_config)
foreach(component client device_client launch sources)
  target_link_libraries(trainline PRIVATE $<TARGET_NAME_IF_EXISTS:trainline_${component}>)
endforeach()
