if(TARGET sluice_python AND TARGET sluice_netcdf)
  sluice_python_tests(netcdf)
endif()
