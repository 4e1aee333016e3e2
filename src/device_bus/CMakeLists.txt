pkg_check_modules(nats REQUIRED IMPORTED_TARGET GLOBAL libnats)
    trainline_component(device_bus trainline_device_protocol trainline_security PkgConfig::nats)
