# The installed tree is relocatable: the program finds its servers and libraries from its own path.
#   runtime, development  in both packages
#   libraries             in the archive, which cannot count on the machine's
#   system                in the Debian package, outside the prefix
include(CMakePackageConfigHelpers)

# DT_RPATH, unlike DT_RUNPATH, also applies to what the libraries themselves need.
set_target_properties(trainline PROPERTIES INSTALL_RPATH "$ORIGIN/../lib"
                                           BUILD_RPATH "$ORIGIN/../lib")
target_link_options(trainline PRIVATE LINKER:--disable-new-dtags)

install(TARGETS trainline RUNTIME_DEPENDENCY_SET needed RUNTIME DESTINATION bin COMPONENT runtime)
add_dependencies(trainline trainline_epics)
install(TARGETS trainline_epics RUNTIME_DEPENDENCY_SET needed LIBRARY DESTINATION lib
        COMPONENT runtime)
install(PROGRAMS ${PROJECT_BINARY_DIR}/libexec/etcd ${PROJECT_BINARY_DIR}/libexec/nats-server
        DESTINATION libexec COMPONENT runtime)
# The manual keeps its place beside the README and the examples, so that links between them work.
install(DIRECTORY docs examples ${PROJECT_BINARY_DIR}/licenses
        DESTINATION share/doc/trainline COMPONENT runtime PATTERN __pycache__ EXCLUDE)
install(FILES README.md CHANGELOG.md LICENSE DESTINATION share/doc/trainline COMPONENT runtime)
install(DIRECTORY journal DESTINATION share/doc/trainline COMPONENT runtime
        FILES_MATCHING PATTERN *.md PATTERN __pycache__ EXCLUDE)
foreach(folder IN ITEMS src/drivers/files src/recording tests tests/sim)
  install(FILES ${folder}/README.md DESTINATION share/doc/trainline/${folder} COMPONENT runtime)
endforeach()

# `trainline chaos` finds the checker in lib/python, in the build folder as in an installed tree.
install(DIRECTORY python/trainline_check DESTINATION lib/python COMPONENT runtime
        PATTERN __pycache__ EXCLUDE)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/python ${PROJECT_BINARY_DIR}/lib/python SYMBOLIC)

add_library(trainline_plugin INTERFACE)
add_library(Trainline::plugin ALIAS trainline_plugin)
set_target_properties(trainline_plugin PROPERTIES EXPORT_NAME plugin)
target_compile_features(trainline_plugin INTERFACE cxx_std_20)
target_include_directories(trainline_plugin INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src/basics>
                           $<INSTALL_INTERFACE:include/trainline>)
install(TARGETS trainline_plugin EXPORT TrainlineTargets COMPONENT development)
install(EXPORT TrainlineTargets NAMESPACE Trainline:: DESTINATION lib/cmake/Trainline
        COMPONENT development)
install(DIRECTORY src/basics/device_sdk src/basics/source_sdk src/basics/stage_sdk
        DESTINATION include/trainline COMPONENT development
        FILES_MATCHING PATTERN *.h)
install(FILES src/basics/base/time.h DESTINATION include/trainline/base COMPONENT development)
write_basic_package_version_file(TrainlineConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES cmake/TrainlineConfig.cmake ${PROJECT_BINARY_DIR}/TrainlineConfigVersion.cmake
        DESTINATION lib/cmake/Trainline COMPONENT development)

# glibc must match the machine's loader, so it stays out.
install(RUNTIME_DEPENDENCY_SET needed
        PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|m|dl|pthread|resolv|rt)[.]so"
        LIBRARY DESTINATION lib COMPONENT libraries EXCLUDE_FROM_ALL)
install(CODE [[
  set(LIBRARIES $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/lib)
  set(LICENSES $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/trainline/licenses)
]] COMPONENT libraries EXCLUDE_FROM_ALL)
install(SCRIPT cmake/LibraryLicenses.cmake COMPONENT libraries EXCLUDE_FROM_ALL)

install(FILES packaging/trainline.service packaging/trainline@.service packaging/trainline-spare.service
        DESTINATION /lib/systemd/system COMPONENT system EXCLUDE_FROM_ALL)
install(FILES packaging/30-trainline.conf
        DESTINATION /usr/lib/sysctl.d COMPONENT system EXCLUDE_FROM_ALL)
install(CODE [[
  set(usr $ENV{DESTDIR}/usr)
  file(MAKE_DIRECTORY ${usr}/bin ${usr}/share/doc ${usr}/share/bash-completion/completions)
  file(CREATE_LINK ${CMAKE_INSTALL_PREFIX}/bin/trainline ${usr}/bin/trainline SYMBOLIC)
  file(CREATE_LINK ${CMAKE_INSTALL_PREFIX}/share/doc/trainline ${usr}/share/doc/trainline SYMBOLIC)
  execute_process(COMMAND "$<TARGET_FILE:trainline>" completion COMMAND_ERROR_IS_FATAL ANY
                  OUTPUT_FILE ${usr}/share/bash-completion/completions/trainline)
]] COMPONENT system EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_PACKAGE_NAME trainline)
set(CPACK_PACKAGE_CONTACT "The Trainline authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Event builder and device control for a pulsed light source")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_PACKAGE_FILE_NAME trainline-${PROJECT_VERSION}-linux-${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_PROJECT_CONFIG_FILE ${PROJECT_SOURCE_DIR}/cmake/PackageKinds.cmake)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst
                                       ${PROJECT_SOURCE_DIR}/packaging/prerm
                                       ${PROJECT_SOURCE_DIR}/packaging/postrm)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Records detector trains to HDF5. It includes etcd and NATS.")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "python3-h5py, python3-numpy")
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
