# Each setting has the value of the inventory variable that it names, or else the default for deploy/shiftkv.service.
settings:
  # These are on the control machine.
  command: "{{ shiftkv_command | default('shiftkv') }}"
  reserve: "{{ shiftkv_reserve | default('2m') }}"
  wait_timeout: "{{ shiftkv_wait_timeout | default('15m') }}"
  ready_attempts: "{{ shiftkv_ready_attempts | default(60) }}"
  # These are on each host.
  become: "{{ shiftkv_become | default(true) }}"
  installed_program: "{{ shiftkv_installed_program | default('/usr/local/bin/shiftkv') }}"
  data_directory: "{{ shiftkv_data_directory | default('/var/lib/shiftkv/data') }}"
  pid_command: "{{ shiftkv_pid_command | default('systemctl show --property MainPID --value shiftkv') }}"
  restart_command: "{{ shiftkv_restart_command | default('systemctl restart shiftkv') }}"
