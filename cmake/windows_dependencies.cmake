# Takes the place of dependencies.cmake. The compiler knows all headers, and src/windows links the libraries.
foreach(name Boost::boost Boost::headers CLI11::CLI11 CURL::libcurl fmt::fmt GDAL::GDAL hwy::hwy
             nlohmann_json::nlohmann_json OpenSSL::Crypto PkgConfig::xxhash PkgConfig::zstd TBB::tbb
             Threads::Threads tl::expected ZLIB::ZLIB)
  add_library(${name} INTERFACE IMPORTED)
endforeach()
target_include_directories(GDAL::GDAL INTERFACE ${WINDOWS_ROOT}/include/gdal)
file(GLOB GDAL_LIBRARY_NAME RELATIVE ${WINDOWS_ROOT}/wheels/rasterio.libs ${WINDOWS_ROOT}/wheels/rasterio.libs/gdal-*.dll)

add_compile_definitions(NOMINMAX NOGDI WIN32_LEAN_AND_MEAN _USE_MATH_DEFINES _POSIX_THREAD_SAFE_FUNCTIONS=1
                        _FILE_OFFSET_BITS=64 __TBB_NO_IMPLICIT_LINKAGE=1)
# Debian's Boost and fmt are older than this compiler.
add_compile_definitions(BOOST_ALLOW_DEPRECATED_HEADERS BOOST_NO_CXX98_FUNCTION_BASE FMT_CONSTEVAL=)

# The headers of POSIX that Windows lacks. windows/posix.h has what is needed of most.
set(headers ${PROJECT_BINARY_DIR}/posix)
foreach(name dlfcn fnmatch poll sys/mman sys/resource sys/statvfs)
  file(CONFIGURE OUTPUT ${headers}/${name}.h CONTENT "")
endforeach()
foreach(name arpa/inet netdb netinet/in netinet/tcp sys/ioctl sys/socket)
  file(CONFIGURE OUTPUT ${headers}/${name}.h CONTENT "#include \"windows/sockets.h\"\n")
endforeach()
include_directories(${headers} ${PROJECT_SOURCE_DIR}/src)
add_compile_options(-include ${PROJECT_SOURCE_DIR}/src/windows/posix.h)

# What only nodes use, and what src/windows replaces.
set(omitted_layers sandbox ledger engine cluster control api node)
set(omitted_files
    base/system net/asio_loop net/crowded_cores net/http_pool net/resting net/time_account net/user_pool
    store/cluster_store store/s3/key_cache store/s3/key_search store/s3/profile
    raster/files/shared_file raster/publishing/cleanup
    cli/cluster_command cli/control_command cli/node_commands cli/open_command cli/process_setup cli/start_again
    cli/worker_command)
