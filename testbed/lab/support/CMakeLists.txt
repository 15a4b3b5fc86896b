find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
vento_add_module(lab_support vento_address fmt::fmt-header-only nlohmann_json::nlohmann_json)
target_include_directories(vento_lab_support PUBLIC ${PROJECT_SOURCE_DIR}/testbed/lab)
# Shard hosts have only the libraries that iproute2 needs: libc and libmnl.
target_link_options(vento_lab_support INTERFACE -static-libstdc++ -static-libgcc)
