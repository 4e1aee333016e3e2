find_package(cppzmq REQUIRED)

trainline_component(bridge trainline_live trainline_net cppzmq)
