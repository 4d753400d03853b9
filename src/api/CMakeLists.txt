pkg_check_modules(systemd REQUIRED IMPORTED_TARGET GLOBAL libsystemd)
pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET GLOBAL libmicrohttpd)
firn_add_library(api firn_operations PkgConfig::systemd PkgConfig::microhttpd)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS openapi.json)
file(READ openapi.json openapi_document)
file(CONFIGURE OUTPUT generated/openapi.inc CONTENT "R\"json(@openapi_document@)json\"" @ONLY)
set_source_files_properties(openapi.cc PROPERTIES INCLUDE_DIRECTORIES
                            ${CMAKE_CURRENT_BINARY_DIR}/generated)
install(FILES openapi.json DESTINATION share/firn)
