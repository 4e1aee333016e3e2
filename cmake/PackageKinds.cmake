# CPack reads this once for each kind of package.
set(components runtime development)
if(CPACK_GENERATOR STREQUAL DEB)
  list(APPEND components system)
  set(CPACK_PACKAGING_INSTALL_PREFIX /opt/trainline)
else()
  list(APPEND components libraries)
endif()

list(GET CPACK_INSTALL_CMAKE_PROJECTS 0 build)
set(CPACK_INSTALL_CMAKE_PROJECTS)
foreach(component IN LISTS components)
  list(APPEND CPACK_INSTALL_CMAKE_PROJECTS ${build} Trainline ${component} /)
endforeach()
