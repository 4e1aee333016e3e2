if(NOT SKBUILD)
  set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python of build/venv")
endif()
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
pybind11_add_module(trainline_python NO_EXTRAS ${sources})
target_include_directories(trainline_python PRIVATE ..)
set_property(SOURCE module.cpp PROPERTY COMPILE_DEFINITIONS TRAINLINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(trainline_python PRIVATE trainline_client trainline_device_client
                                               trainline_device_server trainline_sender
                                               trainline_stream)
install(TARGETS trainline_python DESTINATION trainline COMPONENT python EXCLUDE_FROM_ALL)

# With PYTHONPATH=build/python, the package runs from the checkout.
set(package ${PROJECT_BINARY_DIR}/python/trainline)
set_target_properties(trainline_python PROPERTIES OUTPUT_NAME _core
                                                  LIBRARY_OUTPUT_DIRECTORY ${package})
file(MAKE_DIRECTORY ${package})
file(GLOB modules CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/python/trainline/*.py*)
foreach(module IN LISTS modules)
  cmake_path(GET module FILENAME name)
  file(CREATE_LINK ${module} ${package}/${name} SYMBOLIC)
endforeach()
