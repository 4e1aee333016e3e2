trainline_component(sources trainline_config PkgConfig::hdf5)
