set_property(DIRECTORY PROPERTY LABELS untimed) # See scripts/common.sh.
trainline_component(files trainline_catalog trainline_processing trainline_input PkgConfig::hdf5)
set_source_files_properties(layout/exdf_index.cpp PROPERTIES COMPILE_DEFINITIONS
                            TRAINLINE_VERSION="${PROJECT_VERSION}")
