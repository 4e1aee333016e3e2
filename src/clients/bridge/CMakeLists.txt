find_package(cppzmq REQUIRED)

trainline_component(bridge trainline_live trainline_net trainline_stream cppzmq)
