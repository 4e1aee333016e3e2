find_package(cppzmq REQUIRED)
pkg_check_modules(cbor REQUIRED IMPORTED_TARGET GLOBAL libcbor)

trainline_component(dectris trainline_input trainline_processing PkgConfig::cbor cppzmq)
