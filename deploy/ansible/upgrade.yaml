# Makes every reachable node run shiftkv_program, in the batches that the cluster approves. README.md has examples.
#
# The playbook keeps no state. A node is pending while its process runs another file, so a repeated run continues.
- name: Read the state of the cluster
  hosts: localhost
  gather_facts: false
  vars_files: [defaults.yaml]
  tasks:
    - name: Require the program
      ansible.builtin.assert:
        that: shiftkv_program is defined and shiftkv_program is abs and shiftkv_program is file
        fail_msg: Pass -e shiftkv_program=PATH, with the absolute path of the shiftkv program to install.
        quiet: true

    - name: Read the state, if the cluster answers
      block:
        - name: Read the state
          ansible.builtin.import_tasks: tasks/read_status.yaml
      rescue:
        - name: Require that the command line has run with a valid configuration
          ansible.builtin.assert:
            that:
              - status_document.rc == 1
              - status_document.stderr is not search('HTTP 40[134]|x509|no token|token file|no administration URL|no such file')
            fail_msg: The request for the status has failed for another reason than an outage.
            quiet: true

        - name: Continue without it, because the cluster may need its stopped nodes to answer
          ansible.builtin.set_fact:
            is_cluster_unavailable: true

- name: Copy the program, start the stopped nodes, and find the pending ones
  hosts: shiftkv
  gather_facts: false
  vars_files: [defaults.yaml]
  tasks:
    - name: Require the result of the first play
      ansible.builtin.assert:
        that: hostvars.localhost.cluster is defined or hostvars.localhost.is_cluster_unavailable is defined
        fail_msg: Add localhost to --limit, because the state of the cluster is read there.
        quiet: true

    - name: Copy the program beside the installed one
      ansible.builtin.copy:
        src: "{{ shiftkv_program }}"
        dest: "{{ settings.installed_program }}.next"
        mode: "755"
      become: "{{ settings.become }}"
      register: copy
      ignore_unreachable: true

    - name: Leave out an unreachable host
      ansible.builtin.meta: end_host
      when: copy is unreachable

    - name: Inspect the node
      ansible.builtin.shell: |
        set -eu
        next_program={{ (settings.installed_program + '.next') | quote }}
        identity_path={{ settings.data_directory | quote }}/IDENTITY
        pid=$({{ settings.pid_command }})
        if [ -e "$identity_path" ] || [ -e "/proc/$pid/exe" ]
        then head --lines=1 "$identity_path"
        else echo '{"cluster_id": ""}'
        fi
        "$next_program" version --json
        restart_before=$(date --date {{ shiftkv_restart_before | default('@0') | quote }} +%s)
        if cmp --silent "/proc/$pid/exe" "$next_program" && cmp --silent {{ settings.installed_program | quote }} "$next_program" &&
          [ "$(date --date "$(LC_ALL=C ps -o lstart= -p "$pid")" +%s)" -ge "$restart_before" ]
        then echo current
        elif [ -e "/proc/$pid/exe" ]
        then echo pending
        else echo stopped
        fi
      become: "{{ settings.become }}"
      register: inspection
      changed_when: false
      ignore_unreachable: true

    - name: Leave out a host that has become unreachable
      ansible.builtin.meta: end_host
      when: inspection is unreachable

    - name: Keep the result
      ansible.builtin.set_fact:
        identity: "{{ inspection.stdout_lines[0] | from_json }}"
        program: "{{ inspection.stdout_lines[1] | from_json }}"

    - name: Start the stopped nodes of a cluster that has not answered
      ansible.builtin.include_tasks: tasks/start_without_cluster.yaml
      when: hostvars.localhost.is_cluster_unavailable is defined

    - name: Share the state of the cluster
      ansible.builtin.set_fact:
        cluster: "{{ hostvars.localhost.cluster }}"
      run_once: true

    - name: Require the right cluster, and a program that runs its format
      ansible.builtin.assert:
        that:
          - identity.cluster_id == cluster.id or identity.cluster_id == '' and inspection.stdout_lines[2] == 'stopped'
          - program.oldest_format <= cluster.active_format | int <= program.newest_format
        fail_msg: >-
          The node belongs to cluster {{ identity.cluster_id }}, and the program runs formats {{ program.oldest_format }} to {{ program.newest_format }}.
          The command line has reached cluster {{ cluster.id }}, which needs format {{ cluster.active_format }}.
        quiet: true
      any_errors_fatal: true

    # A start stops nothing, so it needs no approval. The cluster refuses one while a group needs these nodes.
    - name: Start the nodes that have no process
      ansible.builtin.include_tasks: tasks/start_node.yaml
      when: inspection.stdout_lines[2] == 'stopped' and restart is not defined and (identity.cluster_id == '' or identity.node_id in cluster.unreachable_ids)

    # The roster needs the system shard, which may have needed those nodes.
    - name: Request the roster
      ansible.builtin.command: "{{ settings.command }} node list --json"
      register: roster_document
      changed_when: false
      delegate_to: localhost
      run_once: true

    - name: Keep what the restarts need
      vars:
        nodes: "{{ (roster_document.stdout | from_json).nodes }}"
      ansible.builtin.set_fact:
        initially_ready_ids: "{{ nodes | selectattr('is_ready') | selectattr('health.is_ready') | map(attribute='id') | list }}"
        public_urls: "{{ nodes | items2dict(key_name='id', value_name='public_url') }}"
      run_once: true

    - name: Group the nodes
      ansible.builtin.group_by:
        key: >-
          shiftkv_{{ 'started' if restart is defined else 'current' if inspection.stdout_lines[2] == 'current'
          else 'pending_running' if identity.node_id in initially_ready_ids else 'pending_down' }}
      changed_when: false

# These may be what keeps the cluster from sparing others.
- name: Restart the nodes that are not ready
  hosts: shiftkv:&shiftkv_pending_down
  gather_facts: false
  any_errors_fatal: true
  vars_files: [defaults.yaml]
  tasks:
    - name: Restart them
      ansible.builtin.include_tasks: tasks/restart_batches.yaml
      vars:
        awaits_readiness: false

# Ansible spends time on each host that a task skips, so the candidates for a batch are only as many as a batch can have.
- name: Restart the running nodes
  hosts: shiftkv:&shiftkv_pending_running
  serial: "{{ (groups.shiftkv | length / 50) | round(method='ceil') | int }}"
  order: shuffle
  gather_facts: false
  any_errors_fatal: true
  vars_files: [defaults.yaml]
  tasks:
    - name: Restart them
      ansible.builtin.include_tasks: tasks/restart_batches.yaml
      vars:
        awaits_readiness: true

- name: Report the result
  hosts: localhost
  gather_facts: false
  vars_files: [defaults.yaml]
  vars:
    restarted: "{{ groups.shiftkv | map('extract', hostvars) | selectattr('restart', 'defined') | rejectattr('restart', 'unreachable') | list }}"
    ready_ids: "{{ (roster.stdout | default('{}', true) | from_json).nodes | default([]) | selectattr('is_ready') | map(attribute='id') | list }}"
  tasks:
    - name: Wait until the restarted nodes are ready
      ansible.builtin.command: "{{ settings.command }} node list --json"
      register: roster
      until: restarted | map(attribute='identity.node_id') | difference(ready_ids) | length == 0
      retries: "{{ settings.ready_attempts }}"
      delay: 1
      changed_when: false
      ignore_errors: true

    - name: Request the status
      ansible.builtin.command: "{{ settings.command }} upgrade status"
      register: upgrade_status
      changed_when: false

    - name: Show it, with the hosts for which to repeat the playbook
      ansible.builtin.debug:
        msg:
          status: "{{ upgrade_status.stdout_lines }}"
          remaining_hosts: "{{ groups.shiftkv | difference(groups.shiftkv_current | default([]) + ready_hosts) | sort }}"
      vars:
        ready_hosts: "{{ restarted | selectattr('identity.node_id', 'in', ready_ids) | map(attribute='inventory_hostname') | list }}"
